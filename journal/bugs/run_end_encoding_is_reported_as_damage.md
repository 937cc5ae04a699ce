# A run-end-encoded column was reported as damage

**Found by.** An independent tester (a model), as a lead.

**How it showed.** A valid Arrow file or table part was refused with "an offset of a record batch is outside its buffer".

**Cause.** Rows were measured before the column's type was checked, as if each had a run of its own.

**Fix.** Measuring checks the type too, so the error names it. The encoding is still not read.

**Test.** `test_run_end_encoded_column_is_refused_for_its_type`.

**Cost.** Not measured.
