# A returning shard replica halted a recovered gate

**Found by** the `admin` simulator, seed 10010199.

**How it showed.** A delivery reached one shard replica. The gate, the witnesses and the owner's directory were restored to before it. `gate recover` succeeded without that replica's answer, and the gate halted later.
A second `gate recover` ended the halt, and restored the entry's policy change.

**Cause.** A recovery reads a majority of the shard. The other replicas copy the entry afterwards.

**Fix.** The gate still halts, and then copies entries that extend its log by itself, if a recovery has followed the last election that can have lost records.

**Open.** It copies nothing into a stopped log, where a lost `resume` would start releases that the owner believes to be stopped. Nor does it after a reboot of most replicas, which it cannot tell from a restore,
or while it has an unwitnessed entry, which a copy could discard. Waiting for every shard replica was rejected on paper, because one lost machine would then block each recovery.

**Test.** `simulation/test_absent_shard_replica.py`. Its first test failed without the fix, and the case of a paused log is expected to fail.

**Cost.** Two Raft records for each recovery.
