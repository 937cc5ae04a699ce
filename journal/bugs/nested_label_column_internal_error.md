# A list of labels was an internal error

**Found by.** An independent tester (a model).

**Symptom.** Exit code 70 for a Parquet file.

**Cause.** The column was requested as a dictionary by a name that is no leaf.

**Fix.** Only text columns are, so the usual message about the type appears.

**Test.** `test_list_of_labels_is_an_input_error`.

**Cost.** None.
