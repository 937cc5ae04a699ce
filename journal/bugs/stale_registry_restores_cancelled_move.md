# `fleet proposals` published a cancelled move again

**Found by** an independent tester (a model), before the release.

**How it showed.** The vendor proposed its present services, then a move, took a backup, and cancelled the move. `fleet proposals` with the backup's registry offered the move to the owner again.

**Cause.** Every read of the proposals overwrote a note that the registry listed as replaced. A proposal has no time or serial, so the cancellation had the same bytes as the first proposal.

**Fix.** Only `model recover` overwrites a note. `fleet proposals` and `vendor propose` take the model log's, and restore a copy only where it has none.
That left `model recover` with an outdated registry, which it could not tell from a restored model log. Sites of 0.3.0 would reject a proposal with a serial,
so the model log and the registry keep one beside it, and a copy with a lower serial is not restored. `vendor propose` also replaces a copy that the model log lacks,
even if it proposes the note that the model log has.

**Test.** `test_owner_sees_proposals_in_policy_audits_and_events_until_they_are_accepted`.
`test_recovery_with_an_outdated_registry_restores_no_cancelled_move`.

**Cost.** A model log that was restored from a backup serves its older proposals until `model recover` runs.
Two more requests and one more setting for each page of 32 proposals. A model log of 0.3.0 stores no serials.
