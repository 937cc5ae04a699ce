# A transient read error discarded intact data

**Found by.** An independent tester (a model) read it in the code.

**How it showed.** In simulation, one page of `raft.log` was unreadable on all three replicas for a minute, and each truncated its log there. A witness that met such a page
at its start rewrote its state without those records. A repair zeroed the other entries of its page until their own repair. No release had this bug.

**Cause.** Every read gave [zeros for an unreadable page](unreadable_sector_is_not_repaired.md), and callers took them for proof of damage. Two earlier
losses, by an [outage](read_outage_discards_intact_logs.md) and by an [append](append_erases_readable_entries.md), had the same cause and narrower fixes.

**Fix.** `File.read` raises again. Only readers that discard nothing ask for zeros: the index and the vote, which can be rebuilt, the entries that start a repair,
and the send journal. An entry is given up only if it can be read and is still damaged, and a member with an unreadable copy answers "unavailable",
not "no copy". A repair fetches all entries of the page before it writes. Files of one page have no special case.

**Test.** `test_page_that_is_briefly_unreadable_on_every_member_loses_nothing`, `test_one_write_repairs_all_records_of_an_unreadable_page` and
`test_witness_keeps_all_readable_records_after_a_read_error`. All inject the errors; no failing device was tried.
An independent tester (a model) agreed that the changes to `tests/simulation/runtime/disk.py` and `tests/unit/node/test_disk.py` are as strict as before.

**Cost.** As in 0.3.0, a lasting read error stops its node if it is in a witness's state, the identity file, an entry that no peer has, or the last page of a
shard's log. The node cannot tell it from an error that ends a moment later, so the operator decides to empty the directory.
[A later fix](lasting_read_error_stops_node.md) removed most of that. Speed was not measured; a read that succeeds makes the same system calls.
