# `stats export` waited for a dead shard once for each version

**Found by** an independent tester (a model), by reading the code.

**How it showed.** In the simulator, an export of three versions waited three times for a listed shard that held none of their sites.

**Cause.** Each version's recomputation asked every shard where the sites are.

**Fix.** An export asks once. A site that moves meanwhile is still read, because its former shard keeps the mirror.

**Test.** `test_export_waits_only_once_for_an_unreachable_shard`.

**Cost.** None.
