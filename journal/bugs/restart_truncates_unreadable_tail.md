# A restart truncated a log whose last page was briefly unreadable

**Found by.** An independent tester (a model).

**How it showed.** The read error outlasted the restart of all three replicas. Each took acknowledged entries for a torn tail, and a `logged` release was lost. No release had this bug.

**Cause.** That of [all transient read errors](transient_read_error_discards_data.md).

**Fix.** The same. An unreadable entry that has an index slot stays in the log.

**Test.** `test_page_that_is_briefly_unreadable_on_every_member_loses_nothing`.

**Cost.** See that file.
