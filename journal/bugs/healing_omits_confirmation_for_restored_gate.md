# The simulator's healing omitted `vendor confirm-rosters` for a restored gate

**Found by** the `admin` simulator, seeds 13011887 and 13013279, as `healed-recover-fails`.

**How it showed.** The witnesses were destroyed, a release and a rotation of the auditor's key stayed unwitnessed, and the gate was restored from `node backup`. After the override, `gate recover` exited with 75 and named `vendor confirm-rosters`.

**Cause.** The test was wrong. A restored gate sends no payload until it is recovered, so the roster's entry waits behind the release. The recovery reads the model log with the new auditor's key, which no shard and no former witness can confirm.
The error and [the runbook](../../docs/runbooks.md#the-vendor-cannot-confirm-a-roster) prescribe the operator's confirmation. [Healing ran it](healing_omits_roster_confirmation.md) only after a restore of the shard.

**Fix.** Healing also runs it after such a restore of the gate, if the witnesses are destroyed and the error is that one. Every check is unchanged, and the product is too.

**Test.** `vendor-confirms-a-roster-that-a-restored-gate-has-not-delivered` in `simulation/test_recovery_sequences.py`, whose steps failed without the confirmation.

**Cost.** None.
