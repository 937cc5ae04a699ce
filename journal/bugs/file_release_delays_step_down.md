# After a file, a leader that could not receive stepped down late

**Found by.** An independent tester (a model).

**How it showed.** It took 4 s instead of 2.4 s, and an audit waited 5.3 s.

**Cause.** Check-quorum allowed 4 s for congestion if any chunk request had arrived within 4 s, although the transfer had ended.

**Fix.** It allows that only if bulk bytes have arrived, or been acknowledged, within 2 s. Acknowledgements show a slow transfer better than its requests, which can be 8 s apart.

**Test.** `test_file_release_does_not_delay_the_step_down_of_a_leader_that_cannot_receive`. It failed without the fix.

**Cost.** None known.

**Review of a changed check.** An independent reviewer (a model) found that the two former expected failures keep their faults and limits in `tests/unit/gate/test_file_failover.py`.
