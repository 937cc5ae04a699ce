# A range index hid the partition of its name

**Found by.** An independent tester (a model).

**Symptom.** pandas 3 exported a frame that had its unit both as a range index and as a column, partitioned by that column. Both commands
refused it for a missing column. 0.3.0 reads it.

**Cause.** Each part keeps the metadata of the whole index, and the readers preferred that range to the partition's value.

**Fix.** A range supplies only a column that the file has neither as a column nor as a partition.

**Test.** `test_partition_takes_precedence_over_a_range_index_of_its_name`.

**Cost.** None in formats. Speed was not measured.
