# A label or unit of the JSON type kept its quotes

**Found by.** An independent tester (a model).

**How it showed.** One numeric cell made DuckDB give a Parquet column the JSON type. A histogram had 100 instead of 200, and as the unit column, each unit counted twice.

**Cause.** The reader took the storage of `arrow.json` for the cell's text.

**Fix.** Such a cell gets the text that JSON Lines gives it, from the same functions (`sums/json_cells.py`). The type is also restored where long text is decoded
as a dictionary. A cell that is not JSON keeps its bytes. A CSV export of such a column has no type, so its quotes [stay part of the text](json_typed_unit_splits_beside_csv.md).

**Test.** `test_json_type_has_the_units_and_labels_of_json_lines`.

**Cost.** A regular expression match for each unit of that type, and for each JSON Lines unit that is no plain string or integer. Not measured.
