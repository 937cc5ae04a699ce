# An upgraded auditor kept a false violation from a witness move

**Found by.** An independent tester (a model).

**How it showed.** An auditor of 0.3.0 ran while `node update-roster` [waited behind an earlier roster](pending_roster_blocks_witness_move.md),
and stored an `unjustified-send` for the requests to the new URL. If one was a checkpoint or a roster, the verdict stayed `violated` after the upgrade.

**Cause.** The upgrade checked an unapproved destination again only for reads.

**Fix.** It does so for every request to a witness that the chain now approves, as a new auditor would. An unexpected body is still a violation.

**Test.** `test_upgrade_rechecks_a_request_that_preceded_its_witness_url`.

**Cost.** Such a violation is also dropped if the journal has lost its record, and [its size is valid](recheck_clears_true_violation.md). An auditor that stays on 0.3.0 keeps the false verdict.
