# A repeated long unit label exceeds the memory limit

**Found by.** An independent tester (a model).

**Symptom.** One label of 60,000 bytes in 30,000 Parquet rows took `releaser serve` to 2,766 MiB under a limit of 1,024. `compute_totals` peaked at 4,023 MiB
for an Arrow dictionary, as in 0.3.0.

**Cause.** A batch's row count follows from the stored sizes, in which a dictionary holds the label once. The unit column is then expanded for each row.

**Still open.** No fix was tried. Parquet's headers do not bound the longest label usefully, so the reader would have to decode units as
dictionaries, and divide each batch by the lengths of its labels.

**Test.** `test_rows_that_repeat_a_long_unit_label_have_bounded_batches` is expected to fail.
