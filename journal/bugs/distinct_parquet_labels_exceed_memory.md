# One unit's distinct labels exceeded the memory limit

**Found by.** An independent tester (a model).

**Symptom.** 1,972 MiB for a file of 30 MB.

**Cause.** [The growing dictionary](distinct_parquet_labels_slow_reading.md).

**Fix.** The same. Page headers also bound each batch to about 8 MiB of each text column, only where the text is long. The peak is 232 MiB.

**Test.** `test_distinct_labels_of_one_unit_do_not_enlarge_or_divide_later_batches`.

**Cost.** Speed was not measured.
