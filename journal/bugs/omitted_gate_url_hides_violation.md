# Removing a gate URL removed its violation

**Found by.** An independent tester (a model).

**How it showed.** After a replica's URL was deleted from `auditor.toml`, `violated` became `proven`.

**Cause.** The journals were enumerated from `gate_urls`.

**Fix.** They are enumerated from the roster. A replica without a URL of its own is `journal-unavailable`, and keeps its stored violations.

**Test.** `tests/unit/audit/test_journal.py`: `test_replica_that_gate_urls_omits_keeps_its_violation_and_counts_as_unread`.

**Cost.** None.
