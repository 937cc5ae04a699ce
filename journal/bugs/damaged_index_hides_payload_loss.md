# A damaged index hid a logged payload loss from one replica

**Found by.** The `files` simulator, seed 10003182, as `file-not-repaired`.

**How it showed.** A bit of `derived.sqlite` was flipped while a gate replica was stopped. After its start, that replica did not know of a
committed `payload-lost` entry, and searched its peers for the file without end.

**Cause.** The bit was in SQLite's index of `leaf_indexes`, so a lookup found no row, and no row's checksum was read. The ledger shows which
releases and rosters must have a row, but it lists no payload losses.

**Fix.** A log that loads its derived state has SQLite compare that table with its index. A difference causes a rebuild from the log.
Damage that occurs while the replica runs is found by this check only at its next start.

**Test.** `test_log_store_refuses_an_index_that_hides_a_payload_loss` fails without the fix. The seed passes with it.

**Cost.** One check at each start, which took 0.3 s of CPU for 365,000 keys in a cached file: ten years of 100 daily queries.
