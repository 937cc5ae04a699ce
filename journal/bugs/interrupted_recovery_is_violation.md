# An interrupted recovery accused an honest gate

**Found by.** An independent tester (a model), before the release.

**How it showed.** A restore lost a roster that no witness had seen, and `gate recover` exited with 75 because the shard was down. Audits were `violated`
until the command was repeated. With 0.3.0 they were `proven`.

**Cause.** A recovery now reads under the owner's archived chain. The auditor deferred such reads only while the gate was halted or unconfirmed, and a
gate that has lost nothing witnessed is neither.

**Fix.** A read's journal record states the `epoch` of its roster. Until the log has that epoch, an unjustified read is `undecided-send`. It is then
checked like any other. Ignoring the archive while the witnesses agree was rejected, because they may have been restored too.

**Test.** `tests/unit/audit/test_journal.py`: `test_read_under_a_later_epoch_is_undecided_until_the_log_has_that_epoch`.
`tests/unit/gate/test_owner_recovery.py`: `test_reads_under_an_archived_roster_are_journalled_with_its_epoch`.

**Cost.** Such audits are `incomplete` until the recovery is finished. No format changes, since deliveries already had the field. An auditor of 0.3.0
ignores it, and stores the violation until it is upgraded.
