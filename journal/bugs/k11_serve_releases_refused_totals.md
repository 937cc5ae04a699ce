# `serve` spent a day on totals that `release` refuses

**Found by.** An independent tester (a model).

**Symptom.** With a missing key, unreadable values, `1,234.5`, or two spellings of every unit, a day left with a total of about 0, and an
alert.

**Cause.** `serve` skips such cells, so that no cell decides whether a day leaves.

**Fix.** Grouped digits that are unambiguous by themselves are read. Reading `1.234,5` in any file with semicolons was tried and undone: its
refusal is what shows that the same file's `1.234` is misread, so it needs `decimal_mark`.

**Still open.** The other three cases. An empty table must leave. Add unreadable units one at a time, and any rule that holds the full table
back has a step at which one unit decides whether the vendor gets a day. Nor can ambiguous labels count: if they are two units, then
merging them, or using only one spelling, lets one unit reverse the other's contribution, which doubles the sensitivity.

Nor can such a day leave uncharged. Its noise differs from that of a day with one usable row, so it has that release's privacy cost, and a missing charge
in the log would itself show that no row was usable.

**Test.** `test_grouped_digits_are_read_only_if_the_cell_is_unambiguous`. `test_day_without_a_readable_value_is_not_spent_on_noise` is
expected to fail.

**Cost.** Speed was not measured.
