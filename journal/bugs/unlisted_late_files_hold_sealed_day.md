# Late files outside the manifest held a sealed day back

**Found by** an independent tester (a model).

**How it showed.** A sink added one file in each lead time, and the day never left.

**Cause.** The last listing before the send time compared every file.

**Fix.** With a manifest, it compares only the listed files. The record of the release keeps all, so the late file raises `DayChanged`.

**Test.** `test_file_that_the_manifest_lacks_does_not_move_the_send_time`.

**Cost.** None.
