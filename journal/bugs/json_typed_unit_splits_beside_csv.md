# A unit of the JSON type counted twice beside its CSV export

**Found by.** An independent tester (a model).

**How it showed.** A day had the same 100 units in a Parquet and a CSV file, as DuckDB exports a column of the JSON type. The count was 200, without a warning.
Version 0.3.0 gave 100. A struct whose JSON member held a list also counted twice beside JSON Lines, as it did in 0.3.0.

**Cause.** Since [the JSON type is decoded](json_typed_label_is_unlisted.md), its strings lose their quotes, but the CSV file keeps them.
In a struct, the canonical text of a list or object was quoted again, as if it were a string.

**Fix.** A text with and without enclosing double quotes is an ambiguous pair, like two letter cases: `release` refuses the day, `releaser serve` leaves those
units out with an alert, and `unit_matching = "normalized"` joins them. A CSV cell does not say whether its quotes are part of the text, so they are not always removed.
`mixed_format_unit` was rejected, because it skips all typed rows beside any CSV file. A JSON member is now embedded as a value.

That still split strings with a backslash escape, strings like `b'ab'`, objects and arrays. DuckDB's exports of 100 such units counted as 200, and as 100 in 0.3.0.
Now the key of the JSON text of an object or array is that of its
canonical JSON. That rule applies in every format and changes only the key, so those days count 100 under `"normalized"`, and are ambiguous without a setting.

**Still open.** Strings with a backslash escape or like `b'ab'` split. Decoding a quoted text joined them, but
[split labels that differ only in quotes or letter case](json_unit_splits_by_letter_case.md), and was undone.

With that decoding, of 1,500 generated days in all six formats, each read with every `unit_matching` by both commands, 8 changed. Each had lists or structs in both CSV and JSON, which had counted twice.

Each distinct JSON cell of a batch is now formatted once. Before, 200 equal cells of 60 KB, in a Parquet file of 3 KB, took 17 s.

**Test.** `test_json_string_and_its_csv_export_are_spellings_of_one_unit`, `test_json_member_of_a_nested_unit_has_the_text_of_json_lines`
and `test_repeated_json_cell_is_formatted_once`.
For the second fix, `test_nested_json_value_and_its_csv_export_are_spellings_of_one_unit`.
`test_json_string_with_an_escape_or_bytes_literal_equals_its_csv_export` is expected to fail.

**Cost.** A day that has both `c1` and `"c1"` needs `unit_matching`, as does one with both `[1]` and `["1"]`. Under `"exact"`, such pairs stay two units.
With the second fix, a unit that is the text of a JSON
object with two members takes about 21 microseconds instead of 0.2 to 0.3, once for each distinct label of a batch, unless `unit_matching` is `"exact"`.
Nested units of every format pay that too.
