# One typed row holds a mixed day back

**Found by.** An independent tester (a model).

**Symptom.** A CSV file of 100 duration units leaves beside a Parquet file without rows. One row in that file holds the day back, which the vendor sees.

**Cause.** The check of unit types refused a day on both paths, and saw only batches with rows. Checking files without rows would not suffice, because
writers give their columns the null type, or omit the file.

**Fix.** Such a typed row is a `mixed_format_unit`. `release` refuses it, and `releaser serve` skips it, alerts and sends the day on time. So no unit
counts twice, and a typed row costs only itself. The tester's script expected 101 from both commands, which needs a rule that equates all texts of a
duration. Its replacement expects the refusal, and 100 with the warning.

**Still open.** One unit can cause the day's only text file, or the scale or members that a writer infers. It then decides whether the other typed
units count, which exceeds its clip norm. For the file, no rule exists: typed and text files must each count alone, and a mixed day cannot show which
of their units are equal, so some file must displace others. Holding such a day back was built again, and undone: any one typed row then decides
whether the day leaves.

A rule on each row and its file's schema alone gives a row the same result in a mixed day as in its own file. That leaves three rules:

| Rule | Result |
| --- | --- |
| Never skip, as 0.3.0 does | Tried. The expected failure passes, but 14 tests of mixed days fail. A unit that is in both files can count twice on any such day, whatever other units do |
| Always skip those types | Tried. A day with only typed files loses every duration, nested or fractional float32 unit |
| Give all texts of a value one key | Impossible. One hour is `3600000` from pandas' `to_json`, `3600000000` from pyarrow's CSV and `01:00:00` from DuckDB, which are also two integers and a time. DuckDB writes the list of `a b` and `c` as `[a b, c]` |

The present rule exceeds the bound only if one unit decides that a file or a type exists, so it stays.

**Test.** `test_one_typed_row_does_not_decide_whether_a_day_leaves`. `test_text_file_of_one_unit_does_not_decide_whether_typed_units_count` is
expected to fail. The tests of the unattended refusal now expect the attended refusal, and the unattended count and cause.

**Review.** An independent tester (a model) agreed that the replacement script is as strict about whether `serve` sends the day: it fails before the fix,
and checks the exact total and the warning. It is weaker about the total, since 0.3.0 gives the original's 101 from both commands. The tester also agreed
that the two adapted tests are as strict, because they still exclude a double count. The refusal no longer names the text file, so they do not check that.

**Cost.** `serve` spends a mixed day without those typed rows, unless the owner pauses after the alert. 0.3.0 counts them, possibly twice.
