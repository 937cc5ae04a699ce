# `7,0` and `7` were two units

**Found by.** An independent tester (a model).

**Symptom.** 100 contracts counted as 200 under `unit_matching = "normalized"`.

**Cause.** A comma before a fraction of zeros was never normalized, because `1,000` may be a thousand.

**Fix.** Only a text that can group digits keeps its comma. Without `unit_matching`, the pair is ambiguous. `7,000` still needs
`decimal_mark`.

**Still open.** `7,000` without `decimal_mark`. That case of `test_typed_unit_equals_the_text_of_its_exporter` is expected to fail.

**Test.** `test_labels_that_may_name_one_unit_or_two_need_unit_matching`.

**Cost.** Speed was not measured.
