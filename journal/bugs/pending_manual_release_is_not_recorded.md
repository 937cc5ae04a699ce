# A manual release that ended as `pending` left no record of its files

**Found by.** An independent tester (a model).

**How it showed.** With the witnesses down, `release` exited with 75, and its repeat with 0. A file that was added within 300 s raised no alert.

**Cause.** [The record](late_part_after_manual_release.md) was written only for a logged release that was no duplicate. The first run's release
was not logged, and the repeat's was a duplicate.

**Fix.** A first fix recorded the files if the ledger gained the release after a `pending` reply. That missed a release whose replies were all lost, and could take
another client's release for its own. The client now records its files and its attempt ID before it sends, unless the ledger already has the day. The scheduler repeats each
recorded ID with empty totals, and the gate, also one of 0.3.0, calls all but the committed one a duplicate. Concurrent runs lock the file's directory.

**Test.** `test_late_file_is_reported_after_a_manual_release_whose_replies_are_lost`, `test_day_is_compared_with_the_committed_one_of_two_pending_manual_releases` and
`test_files_of_a_pending_manual_release_count_only_if_its_totals_are_committed`. They check the alert, where the three tests that they replace checked the file.
An independent tester (a model) confirmed that they are as strict as those three.
`test_concurrent_manual_releases_keep_all_records`.
`test_day_is_compared_with_the_first_of_two_manual_releases_of_different_queries` fails if the day's last release decides instead of its first.

**Cost.** Version 2 of `manual-days-SITE.json`; no release wrote version 1. Its sync now precedes the request. The scheduler makes one request for each recorded run, up to
8 a day, and again after a restart. A day with a record is compared only once its release is logged. A gate that is refilled from its shard has no attempt IDs, which caused
[a regression](refill_discards_manual_record.md). Speed was not measured.
