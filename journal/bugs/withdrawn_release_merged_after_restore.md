# A merge trusted a witness that had lost its disk

**Found by.** An independent tester (a model).

**How it showed.** After a shard restore, two of four witnesses were silent, one had missed the withdrawal and one was emptied. The merge used the withdrawn release.

**Cause.** Replies counted as conclusive once they included one member of every quorum, although that member may have lost its disk.

**Fix.** They must include two members of every quorum. Until then the site is deferred, or unchecked if all of the vendor's witnesses have replied.
Making the witness catch up first would not suffice: it may still be stale afterwards.

**Test.** `test_two_replies_prove_nothing_because_one_witness_may_have_lost_its_disk` and `test_conclusive_verdict_never_misses_what_a_quorum_cosigned`,
which now empties a witness even if it is the only holder that replied, in `tests/unit/aggregator/test_mirror_lag.py`.

**Cost.** With 3 of 4, a merge needs three replies, as its own version does. With 4 of 6, two of them the site's, that site waits while one of the vendor's four is down.
Three tests required a merge in such a state; they now complete it after the witness returns.

**Review.** An independent tester (a model) agreed that the changed tests in `test_mirror_lag.py` are stricter: three fail under the former rule.
In `tests/integration/test_witness_quorums.py`, the registered position hid whether the witnesses show the lag. That test now asserts that they do.
