# A restored gate served a revoked releaser

**Found by.** An independent tester (a model).

**How it showed.** All replicas were restored from before `revoke-certificate releaser`. 15 s after the halt, the old certificate read a payload file from each,
and the ledger from `/v1/policy`.

**Cause.** Only the auditor's and the owner's requests caused a check.

**Fix.** Every read needs one, whatever the role ([the rule](stalled_follower_serves_revoked_certificate.md)). So does every other request to a leader that is
halted or may have lost entries. Only the owner's other requests go on after 1 s without an answer, so that a stop and a recovery work without the vendor.

**Test.** `unit/gate/test_access.py::test_restored_gate_does_not_serve_a_revoked_releaser_but_accepts_a_stop`, which fails without the fix.

**Cost.** After a reboot of most replicas during an outage of all witnesses and the shard, the auditor and the releaser get 503, where they could read the log
and the plan. The first stop in that state takes 1 s longer.

An independent reviewer (a model) found that the journal's test in `test_access.py` is stricter than before, because it now revokes in both cases and requires a refusal.
