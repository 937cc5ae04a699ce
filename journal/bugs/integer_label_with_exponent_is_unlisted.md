# A filter on 100000 omitted the cell `1e+05`

**Found by.** An independent tester (a model).

**How it showed.** R's `write.csv` writes 100000 as `1e+05`. A count with a `where` on such numbers was 30 instead of 90, without a warning.

**Cause.** `LabelColumn.get_code` knew only a fraction of zeros as another spelling of an integer.

**Fix.** A cell that is no label itself is compared again with its exponent expanded, or with the leading zero that DuckDB omits from `.50`. As in a unit, `1e5` and `1e-5` remain identifiers.

**Test.** `test_label_with_an_exponent_or_without_a_leading_zero_matches_its_digits`.

**Cost.** Such cells now count, by the value that they state, even if their writer rounded it. One more pattern match for each distinct unlisted label of a batch; not measured.
