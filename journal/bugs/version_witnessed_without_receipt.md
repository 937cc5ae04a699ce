# A version was witnessed although no shard majority held its files

**Found by.** An independent tester (a model), from `restore-files` seed 6102599.

**How it showed.** A version's files were staged on two shard replicas, and one lost its disk before the leaf arrived. The merge succeeded with the files on one replica.

**Cause.** The model log ignored `receipted_size` in the reply to its delivery. It also skipped the upload of a mirrored leaf's file whenever the leader lacked it, even for a moment.

**Fix.** After the deliveries, the leader uploads each file without a receipt, reads the head again, and waits unless a receipt covers the mirror.
It skips a file that it lacks only if the leaf is already witnessed, or if a search has shown that no replica and no shard has it. So a lost file still blocks no later version. For that, the model log's search now covers unwitnessed leaves.

**Test.** `test_version_is_witnessed_only_with_its_files_on_the_shard` and `test_unwitnessed_version_whose_file_is_lost_everywhere_blocks_no_later_one`.

**Cost.** One more request, only if a delivery's reply has no complete receipt.
