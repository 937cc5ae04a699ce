# A watch's files kept an old delivery status

**Found by.** An independent tester (a model).

**How it showed.** Ten comparisons after a single audit said `sent`, the watch's CSV file still said `not-sent`.

**Cause.** Files are rewritten when `AuditStatus` changes, and it had nothing from the journals.

**Fix.** It counts the undelivered releases by status. The reproduction's set-up required `not-sent` while the shard was unreachable, which is now
`no-receipt`. Its replacement accepts either there, and has the same final check. An independent tester (a model) agreed that it is as strict: it
still fails with 0.3.0.

**Test.** `tests/unit/audit/test_watch.py`: `test_status_changes_when_an_unsent_release_is_sent`.

**Cost.** A change of status takes time in proportion to the undelivered releases; not measured.
