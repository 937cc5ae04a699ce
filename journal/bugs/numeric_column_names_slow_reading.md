# A unit that equals a column's name slowed reading

**Found by.** An independent tester (a model).

**Symptom.** With columns named 0 to 767, contract 7 multiplied the time by 20.

**Cause.** Each of its rows was examined in Python as a possible header.

**Fix.** The native scanner rules such a row out unless it has the unit column's name. The case takes 0.7 s, against 0.8 s without the
contract.

**Test.** `test_row_with_a_number_is_data_although_its_unit_is_a_column_name`.

**Cost.** Speed was not measured.
