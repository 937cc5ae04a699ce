# A nested unit of over 64 KiB counted only in some formats

**Found by.** An independent tester (a model).

**How it showed.** A struct with a string of 70,000 bytes counted as a unit in Parquet. In JSON Lines and in a part of `write_rows`, it was skipped as `oversized_unit`.

**Cause.** `format_json_unit` checked the size of a nested unit's JSON text. `format_unit`, which formats a typed cell, checked only its depth.

**Fix.** `format_unit` applies the limit to the canonical JSON, which is the same in every format. The limit on the JSON text only bounds the parser's memory.
It is now six times as large, because an escape has up to six characters for one byte. Only whitespace, null members or excess digits can still make a smaller unit exceed it.

**Test.** `test_nested_unit_over_64_kib_has_the_same_count_in_parquet_and_json_lines`.

**Cost.** A unit whose canonical JSON exceeds 64 KiB is now skipped in typed files, and also if its JSON text is shorter, such as a list of 20,000 digits.
JSON text of up to 384 KiB is parsed. Speed was not measured.
