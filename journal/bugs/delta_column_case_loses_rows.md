# A Delta Lake file with another letter case lost its rows

**Found by.** An independent tester (a model).

**How it showed.** A file had `Day` where the schema had `day`. Its rows were omitted.

**Cause.** `DeltaTable.scan` matches names exactly, and reads an unmatched column as null.

**Fix.** The import reads the footer of each file that the window does not exclude, and refuses a name, at any depth, that differs only in case.

**Test.** `integration/test_outcome_import.py`: `test_delta_file_with_another_letter_case_is_refused`.

**Cost.** One footer read for each of the day's files.
