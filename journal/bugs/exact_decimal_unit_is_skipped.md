# An exact decimal unit in a text file is taken for a rounded float

**Found by.** An independent tester (a model).

**Symptom.** A CSV export of 100 consecutive 17-digit identifiers of type `DECIMAL(19, 2)` is refused by `release`. `releaser serve` sends a
count of 50, with the alert for `rounded_unit`. 0.3.0 counts 100.

**Cause.** [The fix for rounded floats](rounded_unit_without_exponent.md) rejects `10000000000000002.00`. That is both an exact decimal
and what `%.2f` gives for a float that stands for several identifiers.

**Fix.** Outside CSV, a fraction of two or more zeros is a decimal, and always counts. The JSON writers of pandas, Polars and DuckDB print a
large float with an exponent or with `.0`, and have no float format. An identifier without a fraction was never affected, in any format.

**Still open.** CSV, for which no rule can pass both scripts. Take the day of `rounded_unit_without_exponent`. Its first part must count 100.
Its second part has the bytes of an export of 100 identifiers of type `DECIMAL(23, 4)`, which would have to count 100 as well. Together they
must count 100, so a row of one part would have to remove a row with another label.

| Rule | Why not |
| --- | --- |
| Skip a float's text only beside an integer that rounds to it | One unit removes another, which doubles the sensitivity |
| Accept it if another unit of the file is no float | One unit decides whether all others count |
| Give every integer from 2^53 the key of its float | It merges consecutive identifiers |
| Decide by the magnitude or the number of zeros | `%.2f` and `DECIMAL(23, 4)` are as usual as `%.4f` and `DECIMAL(19, 2)` |
| Hold back a day that also has such a unit whose digits no float has | Built and undone: one cell then decides whether a day leaves, which the vendor sees |
| Accept it, as 0.3.0 does | One null makes pandas round a whole part, and each of its units then counts twice |

Skipping is the lesser harm. It keeps the privacy bound, `release` refuses before any charge, and the alert of `serve` names the setting that
ends it. Accepting breaks the bound, and nobody is told.

**Test.** `test_exact_decimal_outside_csv_counts_without_a_setting` and `test_refusal_of_an_exact_decimal_names_the_setting_that_accepts_it`.
`test_exact_decimal_in_csv_counts_without_a_setting` is expected to fail.
`test_rounded_text_outside_csv_does_not_count_beside_the_exact_unit` is expected to fail.

**Cost.** A site with such units in CSV must set `unit_matching = "exact"` when it upgrades, or export them without a fraction. More than half
can be affected: a snowflake identifier whose sequence bits are 0 is a float. A `%.4f` text that is copied from CSV to another format counts,
because an exact decimal has the same text.
