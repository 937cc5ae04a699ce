# A unit of the JSON type counted twice beside its CSV export

**Found by.** An independent tester (a model).

**How it showed.** A day had the same 100 units in a Parquet and a CSV file, as DuckDB exports a column of the JSON type. The count was 200, without a warning.
Version 0.3.0 gave 100. A struct whose JSON member held a list also counted twice beside JSON Lines, as it did in 0.3.0.

**Cause.** Since [the JSON type is decoded](bug-json_typed_label_is_unlisted.md), its strings lose their quotes, but the CSV file keeps them.
In a struct, the canonical text of a list or object was quoted again, as if it were a string.

**Fix.** A text with and without enclosing double quotes is an ambiguous pair, like two letter cases: `release` refuses the day, `releaser serve` leaves those
units out with an alert, and `unit_matching = "normalized"` joins them. A CSV cell does not say whether its quotes are part of the text, so they are not always removed.
`mixed_format_unit` was rejected, because it skips all typed rows beside any CSV file. A JSON member is now embedded as a value.
A string with backslash escapes in the CSV file still splits; the docs list it with the other exporters' spellings. So does one like `b'ab'`, which 0.3.0 counted once.

Each distinct JSON cell of a batch is now formatted once. Before, 200 equal cells of 60 KB, in a Parquet file of 3 KB, took 17 s.

**Test.** `test_json_string_and_its_csv_export_are_spellings_of_one_unit`, `test_json_member_of_a_nested_unit_has_the_text_of_json_lines`
and `test_repeated_json_cell_is_formatted_once`. `test_json_string_with_an_escape_or_bytes_literal_equals_its_csv_export` is expected to fail.

**Cost.** A day that has both `c1` and `"c1"` needs `unit_matching`. One more byte comparison for each row; not measured.
