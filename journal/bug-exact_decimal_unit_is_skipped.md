# An exact decimal unit in a text file is taken for a rounded float

**Found by.** An independent tester (a model).

**Symptom.** A CSV export of 100 consecutive 17-digit identifiers of type `DECIMAL(19, 2)` is refused by `release`. `releaser serve` sends a
count of 50, with the alert for `rounded_unit`. 0.3.0 counts 100.

**Cause.** [The fix for rounded floats](bug-rounded_unit_without_exponent.md) rejects `10000000000000002.00`. That is both an exact decimal
and what `%.2f` gives for a float that stands for several identifiers.

**Still open.** The two cells have the same bytes. A rule that consults other rows, such as "exact if any other unit is no float", lets one
unit decide whether others count, which exceeds the sensitivity. Accepting the text counts a rounded unit twice, without any alert. So the
default stays, and the error and the warning now name `unit_matching = "exact"`, under which every such decimal counts.

**Test.** `test_refusal_of_an_exact_decimal_names_the_setting_that_accepts_it`.
`test_exact_decimal_in_a_text_file_counts_without_a_setting` is expected to fail.

**Cost.** A site with such units must set `unit_matching` when it upgrades, or export them without a fraction.
