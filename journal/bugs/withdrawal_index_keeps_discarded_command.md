# A gate released a withdrawn window after a recovery had discarded entries

**Found by.** A developer (a model), from reading the code.

**How it showed.** In a simulation, a restored gate logged an unwitnessed command and a release. Its shard then returned with a withdrawal of the same sequence number. After `gate recover`, the same leader delivered the withdrawn window.

**Cause.** The sequencer's cache of withdrawals and plans was reset only by a new generation, and had passed that sequence number.

**Fix.** The cache keeps the checkpoint that it covers, and is reset unless the log extends it.

**Test.** `unit/gate/test_withdrawal_index.py`.

**Cost.** One root computation for each request of a release.
