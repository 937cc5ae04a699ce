# A regained branch is not charged after a successor of 0.4.0

**Found by.** A developer (a model), from an open lead. The test reproduced it.

**How it showed.** A log forked, a successor started, and witnesses were then restored to the other branch. `gate recover` charged nothing, where it otherwise charges a period. The test omits the successor's charges, as 0.4.0 did, and does not run that release.

**Cause.** Such a successor lists no charges, so `log_branch_spend` cannot tell which branch its forfeit covered, and asks no witness.

**Open.** A prototype asked the witnesses about every ended generation, and the test passed. But with witnesses restored to the middle of the forfeited branch, it charged a whole period again, where the present code correctly charges nothing. No charge can be corrected, so that could exhaust a lifetime cap. In log format 2, such a charge also makes `gate recover` refuse under a lifetime cap.

Charging only a branch that contradicts the successor's final head was rejected on paper. 0.4.0 added the spend of a conflicting branch that its recovery saw, and recorded no head for it.

**Test.** `simulation/test_branch_charges.py`: `test_regained_branch_is_charged_after_a_successor_without_charges`, a strict expected failure.
