# A merge used a week beside its days

**Found by.** An independent tester (a model).

**How it showed.** Three days were released daily, and then again inside their week. They had twice the weight in the model. The reverse order did the same.

**Cause.** Repeats were found by a release's last day alone.

**Fix.** Merge algorithm 5 matches by overlap. In one merge the week enters the step, and its days are listed as used, like any other repeat. Across merges the later release is `stale`.
A vector is also paired only with a count of its own cadence: under algorithm 4, a Sunday's vector could get the week's count. The gate [refuses](withdrawn_week_leaves_after_cadence_change.md) the days of a released week.

**Test.** `tests/unit/aggregator/test_overlapping_releases.py`.

**Cost.** A week is lost if a merge in mid-week has used one of its days. `model verify` of 0.5.0 asks for an upgrade; auditors ignore the algorithm.
