# Leads on tables, sealing and writers

Independent testers (models) read these in the code. Each but the last was then run.

| Lead | Result | Fix | Test |
| --- | --- | --- | --- |
| In a named table, a unit that is a list of over 64 floats becomes null | Real: 1 of 3 units counted, without a warning. The writer stores such a list only as a vector | The reader reports the row as `oversized_unit` | `test_unit_that_a_tensor_part_stores_as_a_vector_is_refused` |
| Polars' `to_arrow()` turns objects into addresses | Real: one UUID in 5 rows counted as 5 units | A column of 8-byte values is refused if all are aligned addresses. One random ID in 2^19 looks like one, so a tiny table of real IDs may need a cast | `test_addresses_that_polars_exports_for_objects_are_refused` |
| A datetime of another zone as the writer's window | Real: 23:00 at UTC-8 was written to the previous UTC day | It is refused | `test_window_in_another_time_zone_is_refused` |
| `mark_complete` does not sync `_tables/NAME/` | Real in the order of calls. After a writer's death and a power loss, the manifest could list an absent part | It syncs each table's directory first | `test_completion_syncs_the_directory_of_a_named_table` |
| Spark's `0E-10` is another unit than Parquet's 0 | Real without a declared form, like any [second valid label](../undecidable-rows.md). Joining them was tried and undone, because such text is also an identifier | The scheduler [requires the form](k11_serve_releases_refused_totals.md) | `test_declaration_keeps_two_exports_of_a_unit_from_counting_twice` |
| In the main table, an Arrow column of integer or one-row matrices is confirmed, and holds its day back | Real, but no total is wrong: its type refuses the day, as in Parquet | None. The writer cannot know that it is no unit, unless `tables` declares it. Reading it as in a named table would send noise instead | |
| An Arrow struct whose tensors are all null raises no alert | Refuted: it raises `no_matching_tensors`, with or without `tables` | | |
| A relation or a generator over a consumed source | It yields the same calls as one over a shorter source, so nothing can detect it | None | |

**Cost.** The check of addresses converts each 8-byte binary column to Python integers. Speed was not measured.
