# A restored gate logged a retry with new noise

**Found by.** An independent tester (a model).

**Symptom.** A gate and its witnesses were restored while the shard was down. A retry of a delivered window was `logged` with another payload.

**Cause.** Admission waited only for the witnesses, and they had forgotten too. The mirror was read only before a delivery.

**Fix.** After an election without a verified majority, the sequencer admits no release until the mirror's head is a prefix of the log. Commands and
roster changes do not wait, so a site can still leave a lost shard. A flag in memory would end with its leader. So each leader reads its Raft log
backwards, to either such an election, whose first entry names the unverified voters, or proof of a later check: a release, or the new setting
`mirror-checked/1`.

**Test.** `test_restored_gate_admits_no_release_until_a_leader_has_read_the_mirror` and
`test_check_of_the_mirror_after_a_power_loss_outlasts_its_leader`. The tests of a diverged log now fork it with the check patched out, as a leader of
0.3.0 can.

**Cost.** After a reboot of most replicas, and at a new site, releases stay `pending` instead of `logged` until the shard has answered once. One more
record follows each such election, which 0.3.0 accepts.

**Review.** An independent tester (a model) agreed that `test_mirror_check.py` is as strict as before. `test_lost_witnesses.py` keeps
its checks and now also requires `pending`, but commands fork its log, so only the unit tests still withhold a second payload.
Another agreed that `test_successor_of_a_log_that_diverged_across_periods_counts_each_of_them` is as strict: commands now fork its log, it
asserts that the second period opened, and its checks of the fork and of both periods' caps are unchanged. That period no longer holds a spend.
