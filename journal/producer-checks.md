# The producer's call fails, not the night

## Problem

An independent tester (a model) showed three wrong totals with default settings, each charged and with a proven audit:

- A restarted agent wrote 5,000 rows again without `name`, and the release said 10,000.
- A summed column had `"1 USD"` in every row, and the release held only noise.
- One declared tensor was empty in every row, so the whole adapter's budget bought noise.

The scheduler cannot hold such a day back for its rows, because one unit would then decide whether a day leaves. It trusted `OutcomeWriter`'s parts without any declaration,
although the writer did not know the plan, and refused a column only if every row of a part was wrong.

## Rule

A writer converts a cell or raises `InputError`, as far as it can know. With `tables` it knows the declared tensors, and with `plan` every cell that a query reads.
A part needs the site's `equal_rows` and `ambiguous_rows` like any export, unless it has a name and was checked against the approved plan.

## Options

| Question | Chosen | Rejected, without being built |
| --- | --- | --- |
| How to check | Read the staged part back with the releaser's readers, and classify the batch (`row_checks.py`) | A check of Python objects would repeat every rule for text, labels and units. A whole pass of `compute_totals` allocates the totals, which is 336 MB for an LLM's adapter, and gives no row index |
| Where to record the check | A stamp inside the part, at a position that readers of 0.6.0 skip | A file beside the part is not replaced with it. A suffix in the name would leave two parts after a change of plan. Format 2 has spare bytes, but its small parts cannot be read in runs |
| What the stamp holds | One digest for each query, over the fields that decide which rows are usable | The plan's digest would hold a day back after a new clip norm or a removed query |
| A null value | Accepted, because it states that the row has none | Refusing it would leave no way to count a row that has no amount |
| An import | It needs `ambiguous_rows` only if a summed column has text or lists of any length, which its source's schema decides | Requiring it always would stop sites whose types already rule the fault out |

The rule replaced three heuristics: a fixed size in every part, a writer's declaration of a table that no query reads, and an undeclared table of tensors beside such a table.
Each let one row decide, because a writer without rows stores nothing. A misspelled table under `"skip"` is now sent as noise with an alert, unless the marker names the tables.

A null member of an undeclared struct is now filled with zeros by the reader, which knows the plan. The struct's type is inferred from other rows, so `release` also had to
refuse a type that lacks a tensor. Otherwise one unit's cell would have decided whether another's row counts.

At first, `equal_rows = "never"` compared parts only as whole files, so a restarted agent with other batch boundaries still counted twice at a site that had done what the message asked.
The search for each file's first row now covers a table's parts if any lacks a name (`readers/part_rows.py`). For 1,000 parts of 100 rows, it takes the pass from 0.6 to 1.9 CPU s after `write_rows`, and from 0.3 to 4.0 after `write_table`.
In a store it also made four requests for each part, one at a time. It now prefetches small files, and decodes a small part once: one request, and 1.3 CPU s in place of 2.3 after `write_table` on a quieter machine, against 0.1 without the search. After `write_rows` it stays at 0.6.

## Cost

CPU time on a busy machine, from `benchmarks.agent_writes` with 100 rows and 40 queries, and from 50 rows of 1,081,344 values in memory-backed files. One or two runs each.

| Call | 0.6.0 | Without `plan` | With `plan` |
| --- | --- | --- | --- |
| `write_table`, ms | 2.5 to 2.6 | 1.9, on an unchanged path | 3.9 |
| `write_rows`, ms | 2.0 to 2.3 | 1.5, likewise | 5.5 |
| A declared float32 row, ms | 4.7 to 6.5 | 7.2 | 7.0 to 7.2 |
| A declared float16 row, ms | 3.0 to 3.4 | 3.9 to 4.3 | 3.7 to 4.4 |

The last two rows pay for the search for a NaN, which is two integer maxima without a temporary array. Declared vectors are not read back.

## What remains

Until a site declares, any unchecked file holds its day back, so the only row of a rare producer without `plan` still decides. Requiring the settings at every site would close that, and make `plan` pointless.
Parts of `write_rows` are not compared with those of `write_table`, like any two formats.
