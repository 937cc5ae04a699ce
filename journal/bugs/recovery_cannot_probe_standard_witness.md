# A recovery cannot probe a standard witness after a key rotation

**Found by.** An independent tester (a model).

**How it showed.** A site with a mandatory litewitness had rotated its log key, and its gate and shard lost their disks. Although every witness ran, each `gate recover` exited with 75 and
"the log has no checkpoint to offer to this standard witness". So it did after the loss of a successor log.

**Cause.** A standard witness reveals its size only in reply to a signed checkpoint. The replicas can sign none if the keys of the emptied log's roster are retired, or if they lack the newest generation.

**Fix.** The leader then offers the checkpoint of the genesis entry, which the rosters determine, with the newest log key's signature. Its old size is 1, so it changes no witness's tree.
A checkpoint from the owner's archive or another witness was rejected, because neither need exist. An empty tree was rejected, because auditors of 0.5.0 report that request as unjustified.

**Test.** `test_recovery_learns_the_size_without_a_checkpoint_of_its_own` in `tests/unit/gate/test_standard_witnesses.py` fails without the fix.

**Cost.** This one `add-checkpoint` request has no cosignatures of replicas.
