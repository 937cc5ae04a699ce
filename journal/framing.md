# Never guess where a row starts

**Problem.** [ambiguous-rows.md](ambiguous-rows.md) let no malformed row hold a day back, so the reader resumed at the next line. One cell with
Spark's escape, `"7\""`, then made a day of 700,002 contracts count 41,169. A multi-line cell counted as 301 contracts, and rows with a trailing
delimiter spent the day on a total of 0.

**Rule.** The guarantee is about tables, so it covers what a correct exporter can write. A cell never holds a day back, and a framing fault always does.
That is safe only if every common writer has a dialect under which no cell can break its framing.

## The parser

| Option | Result |
| --- | --- |
| A native scan, then pyarrow's parser | pyarrow ends a row at the carriage return that pandas leaves unquoted, and applies its escape character outside quotes |
| One native grammar that also copies the cells, with `strcspn` | Right, but 0.50 s against 0.36 s for 2,000,000 narrow rows on 4 threads |
| The same with inline comparisons of 16 bytes | Chosen: 0.33 s against 0.37 s, and 0.48 s against 0.55 s on one core |

A table of 20,000 rows with quotes, backslashes, delimiters and line breaks in its cells gave the exact total from 25 exports of pandas 3.1,
Polars 2.2, DuckDB 2.0 and Spark 4.3.

**A quote inside an unquoted field,** as in `5" disk`, is invalid under RFC 4180. Refusing it would reject files that every parser reads alike.
Accepting it lets an undeclared Spark cell end early at `\"` and pose as rows. That cell's real closing quote must then lie in an unquoted field.
So such a quote is text until a quoted field has held `\"`, and is a fault from then on. A correct writer of RFC 4180 never meets the rule.

**A second header** is a row whose unit is a column name and that has two different names. The unit's label is the one cell that a contract's content
does not choose. Where a directory names the unit, such a row is therefore only skipped.

**`msgspec.Raw`** is copied unchecked at any depth. Replacing its line breaks is not enough, because `1,"unit":"x"` adds a key, and `{` would now hold
the day back. The reader's own scanner checks each such cell, and one that is not exactly one value becomes a string.

## DuckDB's NULL arrays

DuckDB writes a NULL `FLOAT[N]` as N entries, where Parquet allows one. The guess that one of pyarrow's entry points would return the column unvalidated
was wrong: `read`, `iter_batches`, `read_column`, `read_row_group` and datasets all reject it.

| Option | Result |
| --- | --- |
| A second Parquet decoder, such as DuckDB's or Polars' | Not built: a query engine in the process that sees raw rows |
| Another schema in the footer alone | Not possible: any repeated field counts the extra entries, and a flat one misreads the page |
| Remove each page's repetition levels, and let pyarrow decode it as a flat column | Chosen. It runs only after pyarrow has failed |

With one NULL in 130,000 rows of `FLOAT[384]`, a single run took 0.76 s and 567 MiB, against 0.39 s and 439 MiB without it. So that row still slows its row group, by a bounded factor.
