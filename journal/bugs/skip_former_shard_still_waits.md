# A recovery waits for a hung former shard

**Found by.** An independent tester (a model).

**How it showed.** `gate recover --skip-former-shard` timed out in each run if that shard accepted connections without answering. So did a recovery that did not need the shard, and no message named it.

**Cause.** The refill probed each former shard for 60 s. Only afterwards did it judge whether it needed that shard.

**Fix.** A former shard's probe gets 5 s. Each time that a recovery fails for lack of that shard, its next probe gets twice as long, so a slow shard is still read. The error names the shard and the option.

**Test.** The two tests of a former shard in `tests/simulation/test_hung_servers.py` fail without the fix.

**Cost.** A former shard for whose entries the gate has receipts counts as down after 5 s.
