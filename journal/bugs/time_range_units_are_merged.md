# Text units such as `08:00:00-02` were merged

**Found by.** An independent tester (a model).

**How it showed.** Under `unit_matching = "normalized"`, 40 distinct units of the form `START-DESK` counted as 12, without a warning. Without the setting, the day was refused. 0.3.0 counted 40.

**Cause.** An [attempted fix](time_with_offset_splits_unit.md) read the suffix as a UTC offset.

**Fix.** That conversion is undone.

**Test.** `test_texts_that_resemble_one_time_with_two_offsets_are_distinct_units`.

**Cost.** A TIMETZ unit counts twice in Parquet and in text, as in 0.3.0.
