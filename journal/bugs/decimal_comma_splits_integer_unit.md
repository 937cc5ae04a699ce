# `7,0` and `7` were two units

**Found by.** An independent tester (a model).

**Symptom.** 100 contracts counted as 200 under `unit_matching = "normalized"`.

**Cause.** A comma before a fraction of zeros was never normalized, because `1,000` may be a thousand.

**Fix.** Only a text that can group digits keeps its comma. Without `unit_matching`, the pair is ambiguous. `7,000` still needs
`decimal_mark`.

A decimal column of scale 3 beside a CSV file with semicolons is [ambiguous](one_typed_row_holds_day_back.md) without that setting.

**Still open.** Without `decimal_mark`, `7,000` beside an integer column or another text file. It may be 7, 7000 or a label of its own.

**Test.** `test_labels_that_may_name_one_unit_or_two_need_unit_matching` and
`test_decimal_with_three_fraction_digits_needs_decimal_mark_beside_csv`.
`test_comma_before_three_zeros_does_not_split_a_unit` is expected to fail.

**Cost.** Speed was not measured.
