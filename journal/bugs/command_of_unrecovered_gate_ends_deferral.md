# A command before `gate recover` let a merge use a withdrawn release

**Found by** the model that fixed [the same bug for other entries](restored_gate_entry_ends_deferral.md), from reading. The simulator reproduced it.

**How it showed.** The gate, the witnesses, the shard, the model log and the owner's archive were restored to before a withdrawal that the auditor had read. The owner withdrew another range, and the next merge used the withdrawn release.

**Cause.** A merge takes an owner's command as proof that the log has every withdrawal. Only the restored archive had checked that.

**Fix.** A gate that waits for its recovery logs no command but a pause or [a format's activation](restored_old_gate_cannot_activate_format.md), as it admits no release. The gate enforces this, so it also holds for an owner's program of 0.5.0.

**Test.** `test_command_ends_no_deferral_if_only_the_auditor_has_the_withdrawal` in `tests/simulation/test_restored_groups.py` failed without the fix.
`test_owner_stops_a_gate_that_waits_for_its_recovery` had expected a resume to succeed during the wait. It now requires the refusal, and that the resume works after the recovery.

**Cost.** After a restore from `node backup`, a withdrawal, an erasure, a closure or a new budget needs `gate recover` first, as it already did if a witness showed the loss. After a reboot of most replicas, they wait with the releases until each member has answered. A stop works throughout.
