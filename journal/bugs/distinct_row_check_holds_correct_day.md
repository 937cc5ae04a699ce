# The search for a repeated export held back days of distinct rows

**Found by.** An independent tester (a model).

**How it showed.** With `equal_rows = "never"`, a day was held back for an encrypted column that no query reads, for two CSV rows that differ only in Latin-1 letters, or for two blank rows.

**Cause.** The pass reported pyarrow's error, compared text after its repair, and took a row without a unit for an outcome.

**Fix.** It omits a row group with an encrypted column, compares the bytes of CSV, and ignores rows whose unit is null, and empty JSON objects.

**Test.** `test_encrypted_column_holds_back_no_day_of_distinct_rows` and `test_blank_rows_and_undecodable_letters_are_no_repetition`.

**Cost.** A repetition in files with an encrypted column is not found.
