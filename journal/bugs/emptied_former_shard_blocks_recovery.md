# An emptied former shard blocked a recovery

**Found by.** An independent tester (a model).

**How it showed.** A site moved and rotated its replicas' keys. After the gate and both shards lost their disks, `gate recover` exited with 75 on every attempt.

**Cause.** The empty former shard refused the new keys under the chain before the move, and refused the full chain because it names another shard.

**Fix.** A shard that holds nothing of a site answers `/v1/mirror` with an empty page, confirmed by a majority, if any roster of the chain names it.
The gate does not take the refusal for that answer: a shard of 0.2.0, or one emptied replica, also sends it while the mirror holds entries.

**Test.** `test_emptied_former_shard_does_not_block_a_gate_with_rotated_keys` in `tests/integration/test_proposals.py`.

**Cost.** None measured. An emptied former shard of 0.3.0 still needs `--skip-former-shard`.
