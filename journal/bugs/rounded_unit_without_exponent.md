# A rounded unit without an exponent was used

**Found by.** An independent tester (a model).

**Symptom.** A 19-digit identifier that had passed through a float, `1234567890123456768.0000`, counted beside the exact one.

**Cause.** Only a number with an exponent was tested for rounding.

**Fix.** Text with a fraction of zeros is `rounded_unit` if a float from 2^53 prints as exactly those digits. Dropping every such fraction
would lose all exact decimals. A decimal type is never tested, and other digits are exact, now also in JSON.

**Test.** `test_integer_with_a_fraction_is_rounded_only_if_a_float_can_have_its_text` and
`test_decimal_type_is_exact_although_a_float_has_its_value`.

**Cost.** In CSV, an exact decimal can have the digits of a float: half of those just above 2^53 do, and one in 256 near 2^60. No rule on the
cell can tell them apart ([the open bug](exact_decimal_unit_is_skipped.md)).
Judging it by other rows would let one unit change another. So `release` refuses it by name and `serve` skips it with an alert, until the
site declares `unit_matching = "exact"`.
