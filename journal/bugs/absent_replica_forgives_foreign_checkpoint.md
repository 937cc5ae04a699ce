# One absent replica turned a violation into a proof

**Found by.** An independent tester (a model), before the release.

**How it showed.** A replica journalled a checkpoint outside the log. While any one replica was down, the audit was `proven`, even if version 0.3.0 had
stored the violation.

**Cause.** The [fix for restored gates](false_violation_after_gate_recover.md) deferred such a record until every journal was read, without a finding.
It also removed a stored violation before it had read the journal again.

**Fix.** A record that conflicts with the log and cannot be decided gives `undecided-send`, which makes the audit `incomplete`. A stored violation is
removed only by an audit that has read every journal and decided every such record.

**Test.** `tests/unit/audit/test_journal.py`: `test_true_violation_survives_an_upgrade_while_a_replica_is_down`,
`test_false_violation_is_removed_by_the_first_audit_of_every_journal`, `test_checkpoint_outside_the_log_is_undecided_while_a_replica_is_down`.

**Cost.** A new warning. A false violation of 0.3.0 stays until every replica answers, and until then each audit reads its journal again.
