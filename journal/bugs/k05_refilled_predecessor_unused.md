# A refilled predecessor log was never merged

**Found by.** An independent tester (a model).

**How it showed.** A shard regained a delivered release of an ended log after a merge had read its successor. No version ever listed it.

**Cause.** [That range was final](../withdrawals-and-merges.md), because a later version would not see the successor's withdrawals.

**Fix.** Algorithm 4 lets the range grow. If it has releases, the merge reads the successor again from its start, checks it against the recorded root, and applies
its withdrawals. A match has the reason `excluded-site`: auditors of 0.3.0 call `withdrawn` a violation if the withdrawal is outside the version's ranges.

**Test.** `test_refilled_predecessor_is_used_except_for_what_its_successor_withdrew` in `tests/unit/aggregator/test_earlier_entries.py`.

**Cost.** That one merge reads the whole successor log. Not measured.

**Review.** An independent tester (a model) agreed that this test covers the one that it replaces in `test_mirror_lag.py`: the successor's withdrawal still binds, under both algorithms.
