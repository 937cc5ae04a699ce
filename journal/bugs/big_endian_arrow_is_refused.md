# Big-endian Arrow files were refused

**Found by.** An independent tester (a model).

**Symptom.** Both commands refused a big-endian stream that 0.3.0 reads.

**Cause.** pyarrow converts the byte order, and the reader that replaced it did not.

**Fix.** `readers/arrow_columns.py` reverses the bytes of each offset and number of a slice. With each of up to 40 columns of the integration files of
`apache/arrow-testing` as the unit and as the value, results equal those of 0.3.0, except for big-endian calendar intervals.

**Test.** `test_big_endian_stream_has_the_rows_that_pyarrow_reads` and `test_big_endian_text_view_is_refused_by_name`.

**Cost.** A big-endian text view or calendar interval is refused by name, if the plan reads it. Speed was not measured.
