# A total depended on another query's spelling of a number

**Found by.** An independent tester (a model) noted the lead, and a developer (a model) reproduced it.

**How it showed.** 50 units had `1` and 50 had `1.0`. The bin 1 had 50 instead of 100 beside a query that lists `"1.0"` for that column, as in 0.3.0.

**Cause.** A cell had one code for all queries, that of the label which it matched best.

**Fix.** A list of labels is matched without the other lists' spellings of its values. Lists that omit the same spellings share one encoded column.
This replaces [the special case for booleans](boolean_total_depends_on_other_queries.md).
Of 16,320 totals from 120 random plans and 34 files, 2,227 differed from that of their query alone before the fix, and none after it.

**Test.** `test_total_is_independent_of_the_label_spellings_in_other_queries`.

**Cost.** Such a plan encodes the column once for each set of omitted spellings; the time was not measured. Its `similar_label` count is the largest of those encodings.
If one list has two equally long spellings of a fraction, a float now matches the last in text order, not in the list.
