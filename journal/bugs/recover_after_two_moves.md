# A gate could not be recovered after a witness move and a shard move

**Found by.** An independent tester (a model).

**How it showed.** `gate recover` of an emptied gate always exited with 2, although every vendor node ran.

**Cause.** The emptied gate knew only its first roster. The first witnesses showed the witness move, but nobody asked the new witnesses, and the former shard refused the site.

**Fix.** The owner sends its copy of the roster chain. The gate asks the witnesses of the newest chain that it, the owner, a witness or a mirror shows, and repeats while the chain grows. The owner's chain only says whom to ask. Treating it as proof of a rollback, as the model log does, was rejected: a roster that no witness saw can be logged again, and would then have cost a period's budget. Only a successor in the archive halts the log.

**Test.** `test_emptied_gate_is_refilled_after_a_witness_move_and_a_shard_move` in `tests/unit/gate/test_owner_recovery.py`.

**Cost.** The new endpoint `/v1/recover-from-chain`; against an older gate the command uses `/v1/recover`. A recovery asks the witnesses two or three more times, which was not timed. Releases are unaffected.
