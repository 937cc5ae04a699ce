# A time of day with an offset counts twice

**Found by.** An independent tester (a model) noted the lead, and a developer (a model) reproduced it.

**How it showed.** DuckDB 2.0.1 writes the TIMETZ `01:02:03+02` as that text in CSV and JSON Lines, and as the time 23:02:03 in Parquet. Those were two units.

**Cause.** Only timestamps were converted to UTC.

**Still open.** An attempt gave a time with a numeric offset the key of its time in UTC. It [merged distinct text units](time_range_units_are_merged.md) such as `08:00:00-02` and `09:00:00-01`,
or refused their day, so it was undone. A text cell does not say whether its suffix is an offset, and the Parquet cell has lost the offset.

**Test.** `test_time_with_an_offset_is_one_unit_in_parquet_and_csv` is expected to fail.

**Cost.** None.
