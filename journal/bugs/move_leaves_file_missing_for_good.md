# A former shard reported an undelivered file as missing for good

**Found by.** An independent tester (a model).

**How it showed.** A site moved while its shard lacked a file, for its quota. `PayloadFilesMissing` never ended there, and that shard's backups were incomplete whenever a replica was stopped.

**Cause.** The shard expected every logged file, but no gate sends one to a former shard.

**Fix.** The metric omits a site that has left. A backup only warns of that site's files that the replica lacks, also without every peer's answer, because the present shard gets every file. A damaged file still makes it incomplete.

**Test.** `simulation/test_unknown_files.py`: `test_former_shard_expects_no_file_that_the_move_preceded`, and `integration/test_former_shard_backup.py`: `test_stopped_former_shard_only_warns_of_an_absent_file`. They failed without the fix.

**Cost.** No alert shows that a replica cannot repair a file of a site that has left.
