# `fleet proposals` published a cancelled move again

**Found by** an independent tester (a model), before the release.

**How it showed.** The vendor proposed its present services, then a move, took a backup, and cancelled the move. `fleet proposals` with the backup's registry offered the move to the owner again.

**Cause.** Every read of the proposals overwrote a note that the registry listed as replaced. A proposal has no time or serial, so the cancellation had the same bytes as the first proposal.

**Fix.** Only `model recover` overwrites a note. `fleet proposals` and `vendor propose` take the model log's, and restore a copy only where it has none.
`model recover` with an outdated registry still restores the move: it cannot tell that case from a model log that was restored from a backup, and sites of 0.3.0 would reject a proposal with a serial.

**Test.** `test_owner_sees_proposals_in_policy_audits_and_events_until_they_are_accepted`.
`test_recovery_with_an_outdated_registry_restores_no_cancelled_move` is expected to fail.

**Cost.** A model log that was restored from a backup serves its older proposals until `model recover` runs.
