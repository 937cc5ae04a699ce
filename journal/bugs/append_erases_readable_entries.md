# An append erased entries after a transient read error

**Found by.** An independent tester (a model). No release had this bug.

**Symptom.** The last page of `raft.log` was unreadable for a moment on each replica. All three overwrote its entries with zeros and kept running. After a restart,
a `logged` release was lost and the log halted. Replicas of 0.3.0 lost nothing.

**Cause.** An append shared the fallback of a [repair](unreadable_sector_is_not_repaired.md), which replaces an unreadable page whole.

**Fix.** A failed append stops the node again. If the page stays unreadable, the next start removes the log's tail, and the replica catches up.

**Test.** `test_append_to_an_unreadable_page_fails_and_keeps_its_content`. It and the script inject the errors; no failing device was tried.

**Cost.** One restart for each such error.
