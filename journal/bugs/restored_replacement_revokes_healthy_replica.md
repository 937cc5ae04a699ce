# After a restore, a refusal led the owner to revoke a healthy replica

**Found by.** An independent tester (a model).

**How it showed.** The administrator's directory was restored from a backup made after `replace-replica 1 --prepare`. When member 2 was lost, its replacement was refused until `replace-replica 1` was finished. That command replaced the healthy member 1 again, and the gate lost its quorum. Version 0.3.0 replaces member 2.

**Cause.** The check for an unfinished replacement counted the restored `pending-change.json`, while the command that it named [no longer resumed that file](restored_pending_change_revokes_nothing.md).

**Fix.** Both use `is_finished_elsewhere`.

**Test.** `test_restored_file_of_a_finished_replacement_does_not_block_another` in `tests/integration/test_certificate_revocation.py`.

**Cost.** With a pending change, `replace-replica` reads the chain once more, which takes one call timeout if the log has no quorum.
