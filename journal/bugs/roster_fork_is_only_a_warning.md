# A fork with different rosters was only an outage

**Found by.** An independent tester (a model).

**How it showed.** Every witness held another branch with another roster. The audit was `incomplete`, and saved no evidence.

**Cause.** A report whose chain diverged was discarded with its checkpoint.

**Fix.** Its checkpoint is compared too, which gives `fork` and evidence. A witness quorum with a diverging chain is `roster-fork`, whatever keys
signed it. One such witness stays a warning: it may hold a roster that the owner signed and that a restored gate lost before it was witnessed.

**Test.** `tests/unit/audit/test_verdicts.py`: `test_fork_whose_branches_have_different_rosters_is_a_violation`.

**Cost.** None. The evidence format holds one chain, so a branch under other log keys has no evidence file.
