# Removing payloads from a shard

**The decision** is `select_erased_payloads`, a function of the site's ledgers and its `ErasureFacts`, which replicas merge as a union. It reads no clock.
If each replica used its own, one fast clock would strip a delivery, and its peers would copy and receipt the stripped leaves. `RetentionClock` stores a date only once a majority's clocks have reached it,
and never beyond the site's last entry, so even two wrong clocks select no future release.

**Small payloads** are inside hash-chained records.

| Option | Result |
| --- | --- |
| Overwrite them with zeros | It frees no space, and a torn write damages a neighbour's record |
| Rewrite the log with a new chain | The marker, the database and unsynced records all name digests, and would have to change atomically with the file |
| Rewrite it, and let a changed record keep its digest as its identity beside a new checksum | Chosen. Both copies fit the same marker and database, so one rename commits |

No index lists the records that have payloads: a replica strips each new record, and compacts when a selection differs from that of its last `compaction/1` record. A small night therefore writes nothing more.
The cost is a whole rewrite for each erasure, and one each day under retention, with the space for a second copy. Splitting the log into files would bound both.
The rewrite also strips records that no segment names, such as a dropped branch's, and empties a damaged record that a replay has skipped.

**Files** are deleted under their write lock, and later writes to them are dropped, so an upload in progress cannot restore one after the statement.

**Expiry** needs the versions' cursors, and only the first shard mirrors the model log. Each merge therefore sends all cursors to every shard, which checks their roots. A former shard's copy ends before the cursor, so it counts as merged without that check: no later version reads those indexes.

**Measured** with `python -m benchmarks.shard_erasure`: nights of 340 sites, a log of 346 MiB, nine pairs, all processes on one disk, and a load average of 30 to 50 on 32 cores.

| The rewrite pauses 50 ms for each MiB | A night with an erasure, relative to one without | Until the statement, on an idle shard |
| --- | --- | --- |
| Within 0.1 s of an append | Median 1.03, up to 1.75 | 2.2 s |
| Within 2 s of an append (chosen) | Median 0.99, from 0.59 to 1.19 | 5.5 s |

Later runs erased a year of adapter files too, on three shared cores. The night began with the erasure, in the middle of the rewrite, or just before its commit.

| Nights of 340 sites | `mirrors.log` | Alone | With an erasure, relative to that |
| --- | --- | --- | --- |
| Small (`--old-sites 100`), six pairs | 693 MiB | 2.5 to 7.1 s | Median 0.89, from 0.45 to 1.58 |
| With adapters (`--adapter-nights`), three pairs | 346 MiB | 22 to 25 s | 0.95 to 0.98, and 0.97 to 1.14 of the shard's CPU time |

The load average reached 80 during the first row, so it cannot resolve 20%. In the second, the rewrite ran without pauses while only files arrived. A file now counts like an append; that was not timed again.
