# A regained branch is not charged after a successor of 0.4.0

**Found by.** A developer (a model), from an open lead. The test reproduced it.

**How it showed.** A log forked, a successor started, and witnesses were then restored to the other branch. `gate recover` charged nothing, where it otherwise charges a period. The test omits the successor's charges, as 0.4.0 did, and does not run that release.

**Cause.** Such a successor lists no charges, so `log_branch_spend` cannot tell which branch its forfeit covered, and asks no witness.

**Open.** No fix was tried, because it was reproduced just before the release. Charging every branch could count the forfeited one twice, and no charge can be corrected.

**Test.** `simulation/test_branch_charges.py`: `test_regained_branch_is_charged_after_a_successor_without_charges`, a strict expected failure.
