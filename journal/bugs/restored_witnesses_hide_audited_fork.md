# A successor omitted an audited branch that no witness contradicted

**Found by** the `admin-recovery` simulator, in seed 14001768. Commits 91098dca and 68b60fdc fail too.

**How it showed.** The gate, the shard and the witnesses were restored to before an audited release. The gate logged three others, and the witnesses were restored again. The successor counted three of the four releases.

**Cause.** `list_lost_copies` assumed that the auditor's shorter copy leads to the final head, unless the witnesses' reports contradicted it. These did not.

**Fix.** If the gate has the longer final head but not the auditor's tree, the two are different branches, so the auditor's is charged.

**Test.** `test_audited_branch_is_charged_if_only_the_gate_contradicts_it` in `tests/simulation/test_branch_charges.py`.

**Cost.** At most one more request to the gate for each audited copy that it lacks.
