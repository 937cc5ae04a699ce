# What rows alone cannot show

In each case, two inputs have the same bytes and need different answers. The README's limits state the assumption. Where a declaration separates them, it is named.

| Bytes | One input | The other | What separates them |
| --- | --- | --- | --- |
| Equal rows in several files | A second export: count once | Tasks of one unit with equal outcomes: count each | `row_id_column` |
| The units `2027-02-10 01:02:03` and `1802221323000`. Likewise `7000` and `7,000`, bytes and their base64, `0.1` and `0.10000000149011612`, or two notations of a duration, a time, a struct or a JSON string | One unit from two exporters: one clip norm | Two units with those labels: two | `unit_type`, `unit_pattern` or `unit_register` |
| The units `\xff41` and `\xFF41` | The same two bytes: one clip norm | PostgreSQL's text for two bytes, and DuckDB's for three: two | `unit_register` |
| The unit `10000000000000002.00` in CSV | An exact decimal: count it | A float that stands for several units: skip it | `unit_matching = "exact"` |
| That text outside CSV | An exact decimal: count it | A rounded copy of another unit: skip it | `unit_register` |
| The line `x,unit,note` under the header `unit,x,note` | The header of an appended export: hold the day back | A row of the unit `x`: send the day | Nothing. Units are assumed not to be named like columns |
| The line `x,2027,note` under that header | A header with a numeric name: hold the day back | A row of the unit `x`: send the day | With `unit_type` or `unit_pattern`, `release` refuses and `releaser serve` alerts |

## A day without a usable row

The file `unit,x` / `a,Decimal<1.5>` may come from a broken exporter, and then its day should wait for a correction. It may also be the empty day, which must leave, plus one unit
with a bad cell. The vendor sees whether a day arrives, so holding it back would reveal that unit with certainty.

No threshold helps. Any day is reached from the empty one by adding one unit at a time, so a rule that holds some day back for its cells holds one back whose neighbour leaves.
A noised threshold would itself spend budget. So `releaser serve` sends the day and alerts, and `release`, which a person runs, refuses it.
Only the site can rule out the second input, [with `ambiguous_rows = "never"`](bugs/k11_serve_releases_refused_totals.md).

**A struct beside its CSV text.** A second independent reviewer (a model) agrees that this needs a declaration. The text is a valid label of its own, and the rule of 0.4.0, which skipped typed rows in a day with a
text file, let one unit's file remove other units' rows. Skipping every struct would be consistent too, but would drop rows that `write_rows` has always accepted.

## Wrong table and tensor names

| Day | One input | The other |
| --- | --- | --- |
| Parts in a table that no query reads, and none in the plan's | A misspelled `table_name`: hold it back | An agent with a table for another plan, on a day without a gradient. With one gradient it would leave, so it must leave |
| Every row has other tensor names | A wrong agent: hold it back | The empty day plus units with a bad cell: send it |

`OutcomeWriter(tables=...)` separates them: the marker records a schema that exists before any row, and only its comparison with the plan holds a day back.
Without it, `release` refuses both days, and `releaser serve` alerts. Holding back every unknown table was rejected: an agent's upgrade would stop each site that has not approved the new plan,
and a table that only one unit fills would reveal that unit.

A second independent reviewer (a model) agrees with both cases. The test that replaces those of matrix cells is as strict, and also shows that one bad row removes no other.
