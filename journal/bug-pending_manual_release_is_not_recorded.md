# A manual release that ended as `pending` left no record of its files

**Found by.** An independent tester (a model).

**How it showed.** With the witnesses down, `release` exited with 75, and its repeat with 0. A file that was added within 300 s raised no alert.

**Cause.** [The record](bug-late_part_after_manual_release.md) was written only for a logged release that was no duplicate. The first run's release
was not logged, and the repeat's was a duplicate.

**Fix.** After a `pending` reply, the client reads the ledger, and records its files if that has gained the release since before the reading. It
records at the first reply that shows a commit, so an interrupt during the wait for delivery no longer loses the record. Recording every `pending`
run was rejected: if it was never committed, a later release of repaired files would alert. Recording a duplicate would hide a file that was added before the repeat.

**Still open.** A release that commits after the client's last reply has no record, like one from another host. If another client's release of the day commits during
the reading and is also `pending`, this run's files are recorded for it.

**Test.** `test_pending_manual_release_is_recorded_only_if_its_totals_are_committed`. `test_manual_release_whose_replies_are_lost_is_recorded` and
`test_files_are_not_recorded_for_a_pending_release_of_another_client` are expected to fail.

**Cost.** With a `[schedule]` table, `release` reads the ledger once more, and again after each `pending` reply until the commit. Not measured.
