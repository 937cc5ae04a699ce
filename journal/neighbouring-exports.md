# Neighbouring tables from real exporters

**Problem.** The reader's property tests imitate exporters. A review wrote neighbouring tables with pandas 3.1, Polars 2.2, DuckDB 2.0 and
`OutcomeWriter` in 25 forms, 150 random pairs each, and 1,350 tables with Spark 4.3. Random cells found one fault: a unit that is labelled with a
column's name can pose as a second header. The other faults depend on column types, row counts or pairs of labels, and came from reading the code.

## The units 1.1 and 1.10

| Option | Result |
| --- | --- |
| Remove trailing zeros from all text | Two contracts merge in silence, even under `"exact"`. With values of 1 and -100 clip norms, adding the second moves the total by two |
| Remove them only from typed numbers, as 0.2.0 did | The decimal 7.50 is two units in Parquet and CSV |
| Let a typed number match any spelling | Not built: it needs a third state in the kernel and the register, and `"exact"` still splits the decimal |
| A decimal keeps its scale, and trailing zeros are a spelling, like letter case | Chosen. Exports of one decimal column agree. A day with both spellings is ambiguous until `unit_matching` is set, also if both are typed |

A decimal comma is a spelling too. In a file with semicolons, `1,000` had become the unit `1`; it now follows the rule for values.

## Days that one unit held back

- pyarrow cannot take values from text views, which Polars uses for a categorical's dictionary. The reader did so only if a batch had fewer rows
  than the dictionary had entries, so the row count decided whether the day left.
- With columns named `0`, `1`, ..., as pandas names them, the row of unit `1` with a cell `0` was a second header.

A row whose unit and another cell are names with letters is still a header. No rule can tell it from one, and reading a real header as a row
misreads every row after it.

## Days that were spent on a wrong total

| Day | Rule | Why no lower limit |
| --- | --- | --- |
| An export that was repeated, in parts of under 100 units | Units count across all repeated parts of 10 or more units | An agent's parts of one or two units are often equal by chance |
| Column-oriented JSON with a final line break | The only row's unit has row numbers as keys, or 100 values | A part may have one row with a composite unit |

Both rules read only unit labels, which the guarantee assumes to be honest.

## Time

Each batch converted every label of a shared dictionary, so one unit's labels cost time in all batches. A batch now converts the labels that it
uses. pyarrow still copies a Parquet dictionary for each batch.
