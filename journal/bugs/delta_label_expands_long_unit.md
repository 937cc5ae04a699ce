# A label column in a delta encoding expands a long unit

**Found by.** An independent tester (a model).

**Symptom.** One unit label of 24,000 bytes in 30,000 Parquet rows, beside a label column in `DELTA_LENGTH_BYTE_ARRAY`, took `compute_totals` to
1,164 MiB under a limit of 1,024. 0.3.0 peaked at 791 MiB.

**Cause.** pyarrow cannot decode a delta encoding as a dictionary, and its error names no column. The row group was read again without any
dictionary, including those that [bound memory](repeated_long_unit_exceeds_memory.md).

**Fix.** The first retry drops only the dictionaries that serve speed, and the next one drops all. So a column that has both a long text in its
dictionary page and later pages in a delta encoding still expands the other columns.

**Test.** `test_repeated_long_unit_is_bounded_beside_a_label_in_a_delta_encoding`.

**Cost.** A row group with long texts that also fails in the first retry is read once more. The time was not measured.
