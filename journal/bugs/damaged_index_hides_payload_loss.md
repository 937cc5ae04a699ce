# A damaged index hid a logged payload loss from one replica

**Found by.** The `files` simulator, seed 10003182, as `file-not-repaired`.

**How it showed.** A bit of `derived.sqlite` was flipped while a gate replica was stopped. After its start, that replica did not know of a
committed `payload-lost` entry, and searched its peers for the file without end.

**Cause.** The bit was in SQLite's index of `leaf_indexes`, so a lookup found no row, and no row's checksum was read. The ledger shows which
releases and rosters must have a row, but it lists no payload losses.

**Fix.** A log that loads its derived state has SQLite compare that table with its index. A difference causes a rebuild from the log.
Memory then holds which keys exist, as one bitmask for each prefix. A lookup that misses such a key causes a rebuild too, so later damage hides no
loss, command, roster, stop or release.

**Test.** `test_log_store_refuses_an_index_that_hides_a_payload_loss` and `test_log_store_detects_a_row_that_is_hidden_after_the_start` fail without
the fix. The seed passes with it.

**Cost.** One check at each start, which took 0.3 s of CPU for 365,000 keys in a cached file: ten years of 100 daily queries.
With the bitmasks, the load of those keys took 1.0 s on a loaded machine, and 0.6 MB of memory. Each new key costs about 1 µs.
