# A restored gate's entry ends the deferral that protects a lost withdrawal

**Found by.** An independent tester (a model).

**How it showed.** The gate, the witnesses, the shard and the model log were restored from `node backup` to before a withdrawal. After `model recover`, the owner ran `policy pause`, and a merge before `gate recover` used the withdrawn release. Without the pause, the merge deferred the site.

**Cause.** A merge took [any later checkpoint](withdrawn_release_merged_after_two_restores.md) as the gate's confirmation. A gate that [waits for its recovery](restored_gate_releases_before_recovery.md) still delivers stops, commands and period entries, and only the owner's archive has the withdrawal.

**Fix.** Only a release or an owner's command confirms a mirror, at its entry's time. A restored gate admits no release before its recovery, and the owner signs no command for a gate that lacks an acknowledged one.
A signed pause does not count, because a gate can hold one in its backup. Holding the gate's deliveries instead would also hold its revocations, and a flag in each delivery would need a new record on the shard.

**Test.** `test_entry_of_an_unrecovered_gate_ends_no_deferral` in `tests/simulation/test_restored_groups.py`. Its case with a stop was the expected failure.

**Cost.** A roster change no longer ends a deferral, so a closed site withdraws a past range instead. `test_command_of_a_closed_site_ends_its_deferral` does that now. A merge decodes one more field of each release.

The case in which the owner's archive is restored too [was fixed later](command_of_unrecovered_gate_ends_deferral.md).
