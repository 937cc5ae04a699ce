# A null list of structs became an empty list

**Found by.** An independent tester (a model).

**How it showed.** 50 null cells were imported as `[]`. A null map of structs changed in the same way.

**Cause.** pyiceberg's projection rebuilds both without their validity.

**Fix.** A subclass of its visitor copies the nulls, at every depth.

**Test.** `integration/test_outcome_import.py`: `test_iceberg_null_list_or_map_of_structs_stays_null`.

**Cost.** One copy of such a column.
