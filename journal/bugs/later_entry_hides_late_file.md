# A later log entry hid a late file

**Found by.** An independent tester (a model).

**How it showed.** A day was released without a record while `releaser serve` was stopped. A file followed an hour later, and then another day's release. `days_changed` stayed 0.

**Cause.** Modification times were compared with the log's last entry, because the ledger has no time for each release.

**Fix.** For a day without a record, the scheduler repeats one query with an empty total, which the gate cannot charge, and takes the time of the original entry.
That also worked while releases were paused, and with a gate of 0.3.0.

**Test.** `test_file_that_was_modified_after_an_unrecorded_release_is_reported`. `test_catches_up_waits_for_markers_and_releases_empty_days` and
`test_new_plan_is_not_charged_for_a_day_that_was_fully_sent` allowed no request after a restart without records. They now require exactly one for each released day, without totals.
An independent tester (a model) agreed that both are as strict about charges, because they fix the count of requests and allow no totals. On gates of this version
and of 0.3.0, the request logged and charged nothing after a restore, a pause, a new plan, a refill or a successor, even with a ledger from before those.

**Cost.** One request, which returns one payload, for each day without a record; not measured.
