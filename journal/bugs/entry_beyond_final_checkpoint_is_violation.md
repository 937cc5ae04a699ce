# A shard replica's late entry makes audits report `last-witnessed`

**Found by.** An independent tester (a model).

**How it showed.** The gate, the witnesses and the shard were restored, and the owner's archive to a later time. A successor ended the log at the archive's checkpoint.
One shard replica then returned with its former disk, which held one more witnessed entry. The next audits reported the violation `last-witnessed`.

**Cause.** The successor's roster fixes the final checkpoint before that replica returns. The log really has a longer witnessed checkpoint, although the owner could not know of it.

**Still open.** No change was tried, because the bug was found just before the release. A mere warning was rejected on paper: an owner who ends a log early to hide entries leaves the same evidence.
A fix needs a signed correction of the final checkpoint, which log format 3 lacks.

**Test.** `test_entry_beyond_a_final_checkpoint_is_no_violation` in `simulation/test_absent_shard_replica.py` is expected to fail.

**Cost.** None.
