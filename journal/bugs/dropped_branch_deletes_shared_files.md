# A dropped branch kept its own files, and lost the shared ones

**Found by.** A developer (a model), from an open lead. The test reproduced it.

**How it showed.** A replica that was restored to another branch of a site's log dropped that branch, and kept its files until the site's next erasure. That erasure did delete them, so no statement was false.
If the log already had an erasure, a verified replica deleted every file of the site directly after the drop, also those of the common prefix, which had receipts. It copied them again later, so a loss needed the failure of the other holders.

**Cause.** Only an erasure started the deletion of files that no leaf names. It did not wait until the majority's branch had replaced the dropped one.

**Fix.** A drop, and each start with evidence of a conflict, schedule that deletion. It deletes an unnamed file only while the replica's mirrors equal a majority's. Other sites' erasures do not wait for that.

**Test.** `unit/shard/test_payload_files.py`: `test_dropped_branch_loses_its_own_file_and_keeps_a_shared_one` (without an erasure) and `test_verified_replica_keeps_its_files_while_it_replaces_a_dropped_branch`. Both failed without the fix.

**Cost.** Each removal lists the site's files once more. A dropped branch's inline payloads still use space in `mirrors.log` until they are erased.
