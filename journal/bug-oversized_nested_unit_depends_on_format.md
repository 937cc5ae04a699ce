# A nested unit of over 64 KiB counts only in some formats

**Found by.** An independent tester (a model).

**How it showed.** A struct with a string of 70,000 bytes counted as a unit in Parquet. In JSON Lines and in a part of `write_rows`, it was skipped as `oversized_unit`.

**Cause.** `format_json_unit` checks the size of a nested unit's JSON text. `format_unit`, which formats a typed cell, checks only its depth.

**Still open.** No fix was tried.

**Test.** `test_nested_unit_over_64_kib_has_the_same_count_in_parquet_and_json_lines` is expected to fail.

**Cost.** None.
