# One large integer made a Polars file unreadable

**Found by.** An independent tester (a model).

**Symptom.** A cell of 2^63 in an unused column held the day back, in Parquet and in Arrow.

**Cause.** Polars infers Int128, for which pyarrow rejects the whole schema.

**Fix.** Such fields are rewritten to a type of the same layout before pyarrow parses the schema, and their cells are read as digits.

**Test.** `test_128_bit_integers_of_polars_are_units_and_values`, on files of Polars 2.2.

**Cost.** Speed was not measured.
