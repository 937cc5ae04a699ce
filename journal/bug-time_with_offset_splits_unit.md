# A time of day with an offset counted twice

**Found by.** An independent tester (a model) noted the lead, and a developer (a model) reproduced it.

**How it showed.** DuckDB 2.0.1 writes the TIMETZ `01:02:03+02` as that text in CSV and JSON Lines, and as the time 23:02:03 in Parquet. Those were two units.

**Cause.** Only timestamps were converted to UTC.

**Fix.** A time with a numeric offset has the key of its time in UTC. Two such times may also be two units, so the pair is an `ambiguous_unit` until `unit_matching = "normalized"` joins it.
An offset with seconds is not converted, and neither is `24:00:00`.

**Test.** `test_labels_that_may_name_one_unit_or_two_need_unit_matching`.

**Cost.** A day with two spellings of one time in UTC needs `unit_matching`. Under `"exact"`, they stay two units.
