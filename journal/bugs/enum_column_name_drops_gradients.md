# A vector under an Enum's member was released as null

**Found by.** An independent tester (a model).

**How it showed.** Rows had members of a `(str, Enum)` as keys. The write was confirmed, and every vector of over 64 values was skipped.

**Cause.** The writer recorded `str(name)`, which is `Column.GRADIENT` for such a member, while the JSON key is its value.

**Fix.** Columns and tensors are named by their string value on every path.

**Test.** `test_member_of_a_string_enum_is_its_value_in_any_name`, which fails without the fix.

**Cost.** None.
