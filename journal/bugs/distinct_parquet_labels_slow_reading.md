# One unit's distinct labels slowed a whole row group

**Found by.** An independent tester (a model).

**Symptom.** Reading took 10 times as long, which moves the send.

**Cause.** pyarrow adds plain pages to the dictionary, and copies it for each batch. A wide vector made the batches small.

**Fix.** Columns that are not vectors are decoded in large batches whatever the vectors' width. Once their dictionaries have grown by 4 MiB,
they are decoded as plain text. The case takes 2.2 s, against 1.5 s without the unit.

**Test.** `test_distinct_labels_of_one_unit_do_not_enlarge_or_divide_later_batches`.

**Cost.** The rows before the switch are decoded twice.
