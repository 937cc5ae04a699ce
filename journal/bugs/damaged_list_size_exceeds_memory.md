# One flipped bit took 2 GiB

**Found by.** An independent tester (a model).

**Symptom.** A Parquet file of 1 kB peaked at 2,126 MiB.

**Cause.** pyarrow allocated the list size of the stored Arrow schema for each null.

**Fix.** [That schema is no longer applied](narrow_dictionary_index_holds_day.md). The file gives its true total in 88 MiB.

**Test.** `test_stored_list_size_is_not_trusted`.

**Cost.** Speed was not measured.
