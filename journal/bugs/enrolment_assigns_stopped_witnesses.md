# A new site was assigned to a stopped witness group

**Found by.** An independent tester (a model), as a lead from the code.

**How it showed.** On a running cluster, the enrolment response named a group that had been added and never started.

**Cause.** The group depended only on the slot.

**Fix.** With several groups, the enrolment probes every witness, and divides sites among the groups in which a quorum replies. If none has one, all are
used, because the administrator's machine may have no route to them.

**Test.** `test_enrolment_avoids_a_witness_group_without_a_quorum` in `tests/integration/test_registry_recovery.py`.

**Cost.** One request to each witness, and up to a twelfth of the timeout if one is silent. A repeated request keeps its slot and shard, but may get
another group, as it already did after `add-witness-group`. Only the site's roster records the group.
