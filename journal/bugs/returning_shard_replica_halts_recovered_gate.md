# A returning shard replica halts a recovered gate

**Found by** the `admin` simulator, seed 10010199.

**How it shows.** A delivery reaches one shard replica. The gate, the witnesses and the owner's directory are restored to before it. `gate recover` succeeds without that replica's answer, and the gate halts later.
A second `gate recover` ends the halt, and restores the entry's policy change.

**Cause.** A recovery reads a majority of the shard. The other replicas copy the entry afterwards.

**Fix.** Open, and none was tried. The halt is needed, because the entry has left the site. To avoid it, a recovery would have to wait for every replica of the shard.

**Test.** `simulation/test_absent_shard_replica.py`, which is expected to fail.
