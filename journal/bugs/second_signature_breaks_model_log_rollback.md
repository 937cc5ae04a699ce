# The manual did not say that a proposal can prevent a model log's rollback

**Found by.** An independent tester (a model), before the release.

**How it showed.** The vendor upgraded, proposed services to a site that had not accepted its newest key, and restarted the model log with 0.5.0. That site then saw no proposal.

**Cause.** Such a proposal has [two signatures](restored_registry_drops_pending_move.md), and 0.5.0 requires one. The manual named only witnesses and gates as unable to return.

**Fix.** The upgrade's step names that limit. The stored format stays: an upgrade in the manual's order never shows it to 0.5.0, and no release promises a rollback.

**Test.** None, because no program changed.

**Cost.** After that step, the model log stays on 0.6.0.
