# Sparse rows exceeded the memory limit

**Found by.** An independent tester (a model).

**Symptom.** 1,681 MiB for JSON rows with one key of 40.

**Cause.** A block was bounded by its bytes, but each row takes memory for every column of the plan.

**Fix.** Blocks are also bounded by cells, in JSON Lines, row parts and CSV. The case peaks at 781 MiB, and the same table as CSV at 809 MiB
instead of 1,237.

**Test.** `test_batch_of_text_rows_is_bounded_by_its_cells`.

**Cost.** Those two take 6.8 s and 7.7 s, against 5.2 s. With 2^19 cells the CSV took 14.5 s, and with 2^21 it took 4.7 s but 970 MiB, which
leaves no slack. A narrow CSV was no slower even with 2^19.
