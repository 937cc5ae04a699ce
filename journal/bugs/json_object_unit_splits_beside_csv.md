# An object of the JSON type counted twice beside its CSV export

**Found by.** An independent tester (a model).

**How it showed.** 100 units that are JSON objects, in Parquet and in CSV, counted as 200 without a warning. 0.3.0 counted 100.

**Cause.** The typed cell became canonical JSON, and the CSV cell kept its text.

**Fix.** The JSON text of an object or array [has the key of its canonical JSON](json_typed_unit_splits_beside_csv.md). The tester's day is now refused as `ambiguous_unit`,
and `unit_matching = "normalized"` joins the spellings.

**Test.** `test_nested_json_value_and_its_csv_export_are_spellings_of_one_unit`.

**Cost.** Such a day needs `unit_matching`, which 0.3.0 did not. Under `"exact"`, the two spellings are two units.
