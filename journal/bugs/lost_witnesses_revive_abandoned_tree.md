# Without a witness quorum, `--skip-lost-witnesses` starts a successor for an abandoned tree

**Found by** an independent tester (a model).

**How it shows.** Only one witness cosigned a command, and a restore lost it. The other three cosigned further entries, which the shard stored. Two of them were then lost, and the gate was restored again.
The shard refills the whole log, but `gate recover --skip-lost-witnesses` starts a successor with `lost_entry_count` 0, which forfeits the period's budget. No entry is lost, and no window is noised twice.

**Cause.** The command reads the witnesses before the refill. [It omits a minority's tree](skipped_witnesses_revive_abandoned_tree.md) only if the replies show a quorum's tree that is as large, and two witnesses cannot show one.

**Open.** The shard's checkpoint has the quorum's cosignatures, so comparing after a first refill would probably fix it. That was not attempted: the witnesses' checkpoints keep the gate halted during the refill,
and a mistake in the new order could let it noise a lost window again.

**Test.** `test_recovery_without_a_witness_quorum_ignores_an_abandoned_tree` in `simulation/test_absent_witness.py`, which is expected to fail.
