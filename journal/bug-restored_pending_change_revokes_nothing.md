# A restored pending change made a revocation do nothing

**Found by.** An independent tester (a model).

**How it showed.** The administrator's directory was restored from a backup made after `--prepare`. A later `revoke-certificate releaser` exited with 0, and the leaked certificate still released.

**Cause.** `pending-change.json` was resumed although the log had finished its roster long before.

**Fix.** The file records whether its roster was submitted. If the chain has a roster that this directory never submitted, or an ordinary change after it, the command starts a new change.

**Open.** A backup made between a timeout and its repeat, with no later change, has exactly the state of an interrupted command, which must resume: a new change would revoke the certificate that the owner has just installed. So does a file that 0.3.0 prepared. Those still resume and print "Resumed", as does a restored file of the model log if that does not show its chain at the first attempt. `test_backup_of_an_interrupted_revocation_is_not_resumed` is expected to fail.

**Test.** `test_restored_file_of_a_finished_revocation_is_not_resumed` in `tests/integration/test_certificate_revocation.py`.

**Cost.** One optional field in `pending-change.json`.
