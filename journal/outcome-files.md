# Reading outcome files

[ambiguous-rows.md](ambiguous-rows.md) replaces the rule below, the JSON decoders and the sentinel row.

**Problem.** A window is released once, so a misread file is a wrong answer that cannot be withdrawn. But an error that
depends on one row is a leak, and so is a parser that reads one unit's row differently because of another unit's.

**Rule.** A fault in a value skips that row. A fault in how the file was saved stops the run before anything is charged.
The borderline case is `1,5`. It is one cell, but it shows that the whole column was saved with a decimal comma, and
skipping such rows would release a plausible wrong sum, so it is an error. `abc` is a skipped row and a warning.

| Format | Options | Choice |
| --- | --- | --- |
| JSON Lines | pyarrow infers one type per column, so one odd row rejects the file. The standard library accepts everything, slowly. msgspec rejects the `NaN` that Python writes | msgspec per line, and the standard library for a line that it rejects. This holds the GIL: four threads took 0.94 s where one took 0.62 s (50,000 rows), so spare threads use pyarrow instead, with explicit types, for blocks of uniform rows |
| CSV | Type inference merges `007` and `7` | Every column is text, and numbers are parsed per cell |
| CSV | pyarrow's streaming reader | Blocks of lines, each with a sentinel row; see below |
| Arrow IPC | Reading holds a whole record batch, and `write_table` makes a table one batch | A memory map whose pages are dropped every 64 MiB |

## What failed

- **A truncated CSV file was read without an error.** pyarrow ends an open quoted field at the end of its input, so a
  file cut inside its last cell parsed, and a stray quote in the last column swallowed every later row. Counting quotes
  does not work, because `5" disk` is a legal unquoted cell. Each block now ends with a sentinel row, and pyarrow's own
  parser shows whether it ended inside quotes.
- **Two ways for one unit to change another's contribution**, found by rereading the code with that one question. A JSON
  list `[1]` in a sum column counted if every row of its block was a list, and not otherwise. And pyarrow strips U+FEFF
  from the start of each block, so a unit's key depended on its position. A property test now compares a file with the
  sum of its rows read alone.
- **Corrupt dictionary indexes.** Of 15,000 files with 1 to 6 random bytes changed, run under the address and undefined
  behaviour sanitizers, 7 raised `IndexError`: pyarrow does not check the indexes of a Parquet column that it returns as
  a dictionary. They are now validated. The native kernel had no finding.
- **A symbolic link beside its target** counted every row twice. Files are now identified by their real path.
- **Resaved files** showed two more silent skips: quoted numbers inside a vector (now read) and full-width digits (now an
  error).

## Checking the threaded readers

The rewrite for speed was compared with commit 55ce2fc on 2,380 seeded random plans and tables: all four formats, most
Arrow types and layouts, 1 to 8 threads, with and without numpy, and with default and very small blocks. 57 of the tables
had files of 33,000 to 70,000 rows. Each was also read without one unit and with that unit alone, and 6,885 files were read
after truncation or with 1 to 5 bytes changed.

| Check | Result |
| --- | --- |
| Totals, where both versions read the files | Bit-identical |
| All rows, less the rows of the other units, against one unit alone | Exactly equal, and within the bound, in all 2,290 readable cases |
| Five files of 64 to 104 MiB, on 1, 2, 3, 5 and 8 threads | Identical totals and diagnostics |
| Address and undefined behaviour sanitizers: the unit tests, 1,062 of the tables, 150 cancellations, and 8,000 batches of random bits, of which 1,885 were invalid | No finding |
| An address space limit that the sums exceed, in each format | The "not enough memory" error |
| 150,000 JSON blocks with one generated cell | pyarrow accepted 4,668, and read each as msgspec does |

It found five faults, none in the kernel:

- **A damaged Parquet file lost rows silently**, in both versions: 257 of 513 were read. pyarrow can end a damaged row group
  early without an error. The rows are now counted against the footer, and a test changes every byte of a file.
- **A valid CSV file was rejected.** To finish a row that a block left open, the reader still counted quotes, which `5" disk`
  defeats. It needed a block boundary inside that row, and the rewrite put one before every last line without a line ending.
  The sentinel now holds a quote and then delimiters, so pyarrow reports the open row itself, and it is prepended to the next
  block. This also removed the loop that parsed a block again.
- **A null in the dictionary of an extension type** was added as whatever lay under it, since numpy no longer turned it into NaN.
- **A valid Arrow file was rejected** if its lists had dictionary-encoded elements with both NaN and null. A sliced list was flattened,
  which concatenates around null rows. Its offsets are now rebased instead, without a copy of the elements.
- **A corrupt decimal scale** raised a traceback in both versions.

Three differences remain. A file with two faults may name either, depending on the threads. A skipped JSON vector's cause depends
on its block, whose boundaries moved. A file cut inside its byte-order mark is now an error, and was an empty table.

## Left as it is

Truncating a memory-mapped Arrow file during a release ends the process with SIGBUS, and offsets that are overwritten after
their validation are trusted, by the kernel as by pyarrow. Reading without the map would hold a whole record batch in memory.

A spreadsheet's total row is a unit like any other, and `accepted.` is not the label `accepted`. Both would need a guess.
A CSV file that is cut at a row boundary, or inside its last unquoted cell, cannot be told from a complete one; the
completion marker and `OutcomeWriter`'s atomic rename exist for that.

## A mapped Arrow file is copied before it is trusted

The kernel reads offsets and dictionary indexes in place once pyarrow has validated them. In a memory-mapped file, the writer of the
rows could change them in between. Reading without a mapping would hold a whole record batch in memory, and many writers put the whole
table in one. So the file stays mapped, each slice is copied, and the copy is validated. Dictionary and view columns share their data
between slices, and are copied once for each record batch. In separate runs, the reference site in Arrow format took 1.16 and 0.68 s
on one and four cores before, and 1.11 and 0.76 s after. pyarrow itself still reads the mapping while it copies. Of 24,000 files with
one to three changed bytes, each was read or refused with an input error.
