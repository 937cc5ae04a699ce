# A unit has one text

**Problem.** A typed unit such as a duration was skipped only if its day also had a text file. So one unit, by causing that file, decided whether all others counted.
And each spelling that an exporter could give a unit needed another guess, several of which [merged distinct units](bugs/time_range_units_are_merged.md).

**Rule.** A row is judged by its own value and file. The site may declare `unit_type` and `unit_pattern`, and whatever does not fit skips its own row.
[Three rules were possible](bugs/one_typed_row_holds_day_back.md) for a value whose text varies, and each kind of value now has the one that costs least.

| Value | Rule | Why |
| --- | --- | --- |
| A duration, interval, geometry, union, tuple or VARIANT, or a float32 that six digits do not state exactly | Always skipped | No two exporters agree on its text, and it is a rare unit |
| `7,000` between semicolons, without `decimal_mark` | Always skipped | That text is the ambiguous one, not the decimal 7.000 in another file |
| A struct or list | Always counted. Beside a text file that may spell it differently, `release` refuses, and `releaser serve` [holds the day back](bugs/struct_unit_beside_csv_counts_twice.md) or, with a `unit_pattern`, alerts | Composite keys are ordinary, and `OutcomeWriter` and the typed formats agree on them |

A declared type is parsed from the normalized key, so it needs no second definition of a number, and leaves no spelling to be ambiguous. Patterns use the RE2 inside pyarrow,
which needs no dependency, takes linear time, and adds about 0.07 s for 2 million rows on four cores.

**Removed.** The second reading of every CSV header, the rule for decimals of scale 3, the refusal of a day for a VARIANT, and every path on which one file changed another's rows.

**Cost.** A day of typed files with duration or inexact float32 units used to count them. Under `releaser serve`, a struct that is also in a CSV file in another notation now counts twice, with an alert,
unless `unit_pattern` excludes that notation.

## Arrays of several dimensions

`write_rows` stored a 2-D array as nested lists, which the reader skipped as text, a day later. It now refuses one. In the main table, nested Python lists are still stored: they are valid units and
unread cells, and the writer does not know the plan.
