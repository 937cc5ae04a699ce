# A row with two column names held a day back

**Found by.** An independent tester (a model).

**Symptom.** The row `template,nda,amount,1000` was taken for a second header.

**Cause.** Any row with a column's name as its unit, and one more name, was a header.

**Fix.** A row is data if it lacks the unit column's name and has a number that is no column's name.

**Still open.** A unit that is labelled with a column's name still holds the day back if its row has the unit column's name, or another name
and no number. Under `unit,x,note`, the row `x,unit,note` has the bytes of a second export's header. Skipping it would misread every later
row of that export.

**Test.** `test_row_with_a_number_is_data_although_its_unit_is_a_column_name`.
`test_row_whose_unit_and_other_cells_are_all_column_names_holds_no_day_back` is expected to fail.
`test_second_header_with_another_unit_column_and_a_numeric_name_is_refused` is expected to fail.

**Cost.** A second header that renames the unit column and also adds a numeric name is read as a row. No rule exists: `x,2027,note` is also a correct row
of the unit `x`, and refusing it was this bug.
