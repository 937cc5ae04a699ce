# Rows that followed a manual release raised no alert

**Found by.** An independent tester (a model).

**How it showed.** A release had 100 of 200 units, and `days_changed` stayed 0.

**Cause.** The scheduler compared a day that it had not sent with its first listing after the day became due.

**Fix.** It also watches released days that are not yet due. With a `[schedule]` table, `release` records its files in `manual-days-SITE.json`,
which covers the time until the next attempt. Comparing with the last listing before the release was rejected: it would alert whenever an
operator repairs a file and then releases. A release from another host leaves no record. A file in the next listing is then reported if it
was modified more than the clock tolerance, 300 s, after [its release](later_entry_hides_late_file.md), and not in the future.

The file is named after the site, because two sites with one directory for `tls.ca_file` would take each other's records for their own.
So is `sent-days-SITE.json`. The first site to start renames the `sent-days.json` of 0.3.0
(`test_sites_with_one_directory_have_their_own_records_of_sent_days`). An independent tester (a model) agreed that the wider pattern in
`test_state_directory_keeps_sent_days_across_a_restart` is as strict, and upgraded, reverted and upgraded a releaser on a disk and on MinIO: after each upgrade,
exactly the changed days were reported. The reverted 0.3.0 starts without records.

**Still open.** Without a record, a file is missed if its modification time is earlier than that. The log says nothing about files, and a
smaller margin would alert for a correct release on a file server whose clock is ahead.

**Test.** `test_file_that_was_modified_after_an_unrecorded_release_is_reported` and `test_file_that_a_manual_release_lacks_is_reported`,
whose case without a record or a delay is expected to fail.

**Cost.** One synced file after such a release, or one more listing without a record; not measured.
