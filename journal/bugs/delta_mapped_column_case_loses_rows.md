# An import of a Delta Lake table with column mapping lost rows

**Found by.** An independent tester (a model).

**How it showed.** With a file that spelled the window column in another letter case, 100 of 200 rows were imported, with exit code 0.

**Cause.** The check of letter case skipped tables with column mapping. A file without field IDs, as from before the mapping was enabled, is matched by the exact physical name.

**Fix.** The check compares physical names there. A column with a field ID needs no check.

**Test.** `test_delta_column_mapping_loses_no_cell_to_letter_case`.

**Cost.** One more read of each file's footer in such a table.
