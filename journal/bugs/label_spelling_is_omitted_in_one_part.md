# A filter omitted the CSV export of a JSON-typed label

**Found by.** An independent tester (a model).

**How it showed.** Of two parts with 50 matching rows each, only the Parquet file counted, without a warning. The other was DuckDB's CSV, which keeps the quotes of a JSON string.

**Cause.** Only a cell of the JSON type was decoded.

**Fix.** In every format, an unlisted cell that is a JSON string has the label of its content, or is a `similar_label` if its content is.
The tester's second case, `1.0` for `true`, has [its own fix](null_makes_boolean_labels_unlisted.md). Both now count 100.

**Test.** `test_json_string_label_matches_in_its_csv_export`.

**Cost.** A text whose quotes are its own now counts as the label without them, unless the plan lists it with them. Speed was not measured.
