# A declaration did not apply to its column in another letter case

**Found by.** An independent tester (a model).

**How it showed.** With `gradient` in `tables` and `Gradient` in the rows, each row with a `None` tensor was skipped, and shapes were not checked.

**Cause.** The writer looked the declaration up by the exact name, while the releaser ignores letter case and spaces.

**Fix.** The writer matches the column as the releaser does.

**Test.** `test_declaration_applies_to_its_column_in_any_letter_case`, which fails without the fix.

**Cost.** None.
