# A decimal unit without a leading zero counted twice

**Found by.** An independent tester (a model).

**How it showed.** DuckDB writes a DECIMAL(4,4) as `.0001` in CSV and in partitions. Beside Parquet, 100 units counted as 200.

**Cause.** `canonicalize_text` required an integer digit.

**Fix.** A point followed by digits, with an optional minus sign, gains the zero and then follows the rules of any fraction.

**Test.** `test_spellings_of_one_number_are_one_unit` and `test_random_bytes_and_numbers_agree_with_the_model`.

**Cost.** `.5` and `0.5` are one unit under every `unit_matching`, as `7.0` and `7` are. Speed was not measured.
