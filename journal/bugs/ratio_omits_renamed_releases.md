# A ratio omitted the releases of a renamed query

**Found by.** An independent tester (a model).

**How it showed.** `accepted/tasks` was 0.899 where the same export's totals gave 0.499.

**Cause.** Totals combine by definition, and ratios selected releases by name.

**Fix.** A name selects definitions, in every version of the range. If it first appears after a version that has its definition, the range is read a second time.
A ratio also takes the least noisy release of a repeated window, as the totals do, instead of the last.

**Test.** `test_ratio_includes_every_name_of_its_definitions` in `tests/unit/aggregator/test_statistics_export.py`.

**Cost.** That second pass. A ratio of two names of one definition is now refused.
