# An unseen rewrite, and a marker that precedes its files

**Found by.** An independent tester (a model).

**How it showed.** A file that was overwritten with its size and modification time kept was released with its old rows. Separately, an empty
marker that preceded its files by more than the lead time released an empty table.

**Cause.** A version omitted the change time, because `chmod`, `chown` and hard links also alter it. An empty marker states nothing about
its files.

**Fix.** The version has the change time. Dropping the totals for it would let an hourly `chmod -R` hold every day back, so the scheduler
reads such a day again shortly before the send time. After sending, the change time is ignored, so that records of 0.3.0 stay valid and a
new mode raises no alert. The early marker has no fix. Spark writes only an empty marker for a partitioned table without rows, and that day
must leave on time, or the vendor could tell no unit from one. Until the files arrive, both directories have the same bytes, and any wait
only moves the limit. `egressgate_parts` removes the ambiguity, and the late files raise the `DayChanged` alert.

**Test.** `test_rewrite_that_restores_the_size_and_the_modification_time_is_refused` and
`test_new_change_time_causes_another_reading_before_the_send_time`. `test_empty_marker_that_precedes_its_files_releases_no_empty_table` is
expected to fail.

**Cost.** A new mode, owner or link during reading, or after the refresh, costs an attempt. Each waiting day is listed once more.

**Changed test.** An independent tester (a model) agreed that `test_new_hard_link_or_mode_is_no_change` had to go, because a status cannot
tell those changes from a rewrite. Its replacement is stricter about totals, and the scheduler's `mode` cases keep the send time. A new mode
or link during reading is no longer tolerated.
