# Distinct long labels of a dictionary exceeded the memory limit

**Found by.** A developer (a model), while measuring [extra passes](arrow_dictionary_adds_passes.md).

**How it showed.** 400 labels of 1 MiB in an Arrow dictionary took `compute_totals` to 1,908 MiB under a limit of 1,024.

**Cause.** Batches were not divided for a label's dictionary, because a batch copies each label only once. One batch could use them all.

**Fix.** A label's dictionary above 16 MiB divides batches, as a unit's does. The peak is 1,060 MiB, which is still 4% above the limit.

**Test.** `test_distinct_long_labels_of_a_dictionary_are_not_copied_at_once`.

**Cost.** An Arrow row with a dictionary label above 32 MiB is an `oversized_row`, as it is without a dictionary. Speed was not measured.
