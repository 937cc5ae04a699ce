# A fractional label missed its category

**Found by.** An independent tester (a model).

**Symptom.** The Parquet decimal 0.50 gave 0 for 100 in the bin `"0.50"`, and so did a float32 0.7.

**Cause.** A typed number became its shortest float64 text, which was compared with the label.

**Fix.** A typed number first tries its own text, with its scale, and then the label of its value or of the nearest float32. Text is still
compared as text, because `1.1` and `1.10` may be two clauses.

**Test.** `test_label_of_a_numeric_type_matches_the_category_of_its_value`.

**Cost.** Speed was not measured.
