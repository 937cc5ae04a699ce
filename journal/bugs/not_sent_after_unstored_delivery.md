# A release that left, and that no shard stored, was reported as never sent

**Found by.** An independent tester (a model).

**How it showed.** The leader sent a release to a paused shard, and was restored from a backup. A `proven` audit without warnings said `not-sent`.

**Cause.** The restore erased the record before any audit had read it. The journals and mirrors were then the same as after a reboot without that request.

**Fix.** A restore needs a restart, so a replica returns a random ID of its process with each journal page. When the ID is new or absent, the entries that are
committed by then are `no-receipt`, and only later ones can be `not-sent`. A restart causes no warning. That bound, like a gap's, is now read from the leader
after the journals, because the auditor's copy predates them. The ID is a header, since an auditor of 0.3.0 rejects a further field. A start time was rejected,
because it depends on clocks.

**Still open.** A snapshot that restores a process's memory too keeps the ID, and is not detected.
`test_never_sent_is_not_claimed_after_a_memory_snapshot_is_restored` models that, and is expected to fail. No real snapshot was tried.
If the snapshot follows the last audit, every journal, ID and mirror equals that of a gate that never sent the release. Only never reporting `not-sent` would fix it.

**Test.** `test_unstored_delivery_is_not_reported_as_never_sent_after_a_restore`, `test_never_sent_is_claimed_only_after_an_audit_of_the_same_processes` and the two
tests after it. The tests that expect `not-sent`, or its absence for another reason, now start with an audit.

**Cost.** An unsent release is `no-receipt` in a first audit, after a replica's restart, and while a replica runs 0.3.0. Each such audit makes one more request to
the gate. Speed was not measured.

An independent tester (a model) agreed that the added first audits loosen no test. Two tests that lacked one passed for that reason alone. The simulated restore now has
an earlier audit and a variant without a gap, and `test_never_sent_is_not_claimed_after_a_delivery_that_no_journal_records` covers the other case.

[Later fixed](../unverifiable-records.md): no audit reports `not-sent`, and no test of it is expected to fail.
