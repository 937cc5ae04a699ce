# A power loss gave a false, permanent `journal-gap`

**Found by** an independent tester (a model).

**How it showed.** An audit read the journal of a new follower, which then lost power. The journal came back empty, with another ID.

**Cause.** A replica served a header and records that it had not synced.

**Fix.** It syncs the journal before it serves a page, if anything is unsynced.

**Test.** `test_journal_is_durable_before_an_auditor_reads_it`.

**Cost.** One sync after each start and each completed file, at the next audit. A read waits for a running sync.
