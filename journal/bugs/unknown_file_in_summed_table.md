# A file of an unknown format in a summed table holds its day back

**Found by.** An independent tester (a model).

**Symptom.** `releaser serve` ignored damaged Parquet, CSV and JSON Lines files in a summed table, but held back a day with `rows.avro` there. If an exporter writes such a file only when it has a row, that row decides whether the day leaves.

**Cause.** The listing refuses an unknown format in any table, and does not know which tables are summed.

**Fix.** The listing gets the site's `summed_tables`, and lists those tables' other files without describing them.

**Test.** `test_file_of_an_unknown_format_in_a_summed_table_holds_back_no_day`.
