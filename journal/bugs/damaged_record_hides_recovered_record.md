# A record that stayed damaged hid a recovered one

**Found by** an independent tester (a model), by reading the code.

**How it showed.** In the simulator, a site's first and last records were damaged on every shard replica, and the first became intact again. The mirror stayed empty.
It was not tried on real processes.

**Cause.** The scrub looked for [recovered records](shard_forgets_unreadable_records.md) only in a batch without an error, and continued after the damaged record.

**Fix.** It also checks the skipped records before the one that failed.

**Test.** `test_record_that_stays_damaged_does_not_hide_an_earlier_recovered_one`.

**Cost.** One more read of each such record. Speed: not measured.
