# The text of a VARIANT unit depended on other units

**Found by.** An independent tester (a model).

**How it showed.** Two Parquet files of DuckDB had the same 20 VARIANT units. One more unit, an integer, moved the total from 20 to 41 with a clip norm of 1.

**Cause.** pyarrow reads a VARIANT as a struct of `metadata`, `value` and `typed_value`, and that struct became the unit's text.
DuckDB chooses the type of `typed_value` from the file's rows, and puts the other units, encoded, in `value`.

**Fix.** A unit column that is or contains such a struct is refused by its type, in every typed format, with the advice to export a string. pyarrow 27 has no Python call that decodes it.
DuckDB 2.0.1 infers JSON or VARCHAR, not VARIANT, for mixed cells of JSON Lines and of a data frame, so there one unit cannot cause the refusal.

**Test.** `test_variant_unit_is_refused_by_its_type` and `test_struct_that_resembles_a_variant_is_a_unit`.

**Cost.** Days with VARIANT units, which 0.3.0 read, are refused or held back. So is an ordinary struct with binary `metadata` and only those member names.
