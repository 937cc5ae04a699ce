# A day's tables, and parts that hold tensors

**Problem.** Two million outcome rows accompany about 20,000 gradients, and a denominator must count only the latter. A part of format 1 stores a mapping of tensors as JSON text,
and its frames mix units with vectors, so a reader cannot learn where a unit's rows are without reading every value.

| Question | Choice | Rejected |
| --- | --- | --- |
| A table's files | `_tables/NAME/`. Earlier releasers refused that name, so no existing export changes its meaning, and Spark and pyarrow skip it | `NAME/` or `table=NAME/`, which are already parts of the main table |
| The marker | One new field with each path, size and digest. In memory it joins the other fields, so every check of a manifest applies unchanged | A marker for each table, which would complete a day in several steps |
| A releaser of 0.4.0 | It leaves the parts out as unlisted, reads the main table, and warns with `ignored_part` | Names that start with `._`, which it ignores silently, but which transfers often exclude |
| The part | Cells first, then an ordinary part with the small columns, then an index. The units are one range of the file, and existing readers decode them | Tensors in each frame: the units would take a request for each 4 MiB. Two files: no atomic replacement. safetensors: its header precedes the data, so a generator would be buffered |
| Checking names and shapes | The part records each distinct layout, and the releaser compares it with the query | Checking in the writer, which has no plan. Taking the first row as the schema, which lets one unit decide the others' rows |
| Several types in one cell | Widened exactly to one | A type for each tensor, which complicates the reader's inner loop |
| A short list, which may be a nested unit | Stored both as a cell and as a column | Guessing from the column's name |
| A table without files | Empty in a completed day, with a warning if the day has other files; a misspelled name [needs a declaration](undecidable-rows.md#wrong-table-and-tensor-names). Otherwise an error | Silence, under which a misspelled `table_name` spends the budget on noise |

## Writing speed

Milliseconds for a row of 299,008 values, including the sync, in three alternating runs on a loaded 32-core machine. The checksum runs on a second thread beside the write.

| Cell | Time |
| --- | --- |
| A plain write of the same float32 bytes | 1.1 to 1.5 |
| One float32 array | 1.0 to 1.9 |
| 73 float32 arrays of NumPy | 1.6 to 2.4 |
| 73 float32 tensors of PyTorch | 2.3 to 2.5 |
| 73 bfloat16 tensors | 1.4 to 1.6 |
| One array in the main table, in format 1 | 14 to 21 |
| 73 tensors in the main table | 57 to 66 |

## Unreadable cells

Refusing any matrix let one row fail a whole part, and accepting nested lists confirmed a column that no query can read. `write_rows` now refuses a column only if every row of the call
is unreadable. The check ends at the first readable row. Nested integers pass, because they can be a unit.

## Object stores

A conditional upload is one request. So a part of over 16 MiB is a mapped temporary file, whose pages the kernel can evict.
Splitting a call into several parts would make the replacement of a named part non-atomic, so a part is limited to one request's 5,000 MiB.
For 480 MB on MinIO, anonymous memory peaked at 60 MiB for a write, and at 130 MiB after a replacement and `mark_complete`. Mapped pages still count in the resident size.
