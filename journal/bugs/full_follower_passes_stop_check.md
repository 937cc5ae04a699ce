# A replica without space counted as available

**Found by.** An independent tester (a model).

**How it showed.** One gate replica had no space for a payload file. It was ready and raised no alert, and `node check-stop` approved the reboot of
another, which stopped releases and `policy pause`.

**Cause.** Since [a full disk stops no node](release_that_does_not_fit_stops_gate.md), such a follower retried the file for good and appended nothing.
Only its log said so, twice a second.

**Fix.** Until entries pass again, the follower is not ready, tells a stop check the reason, and logs it once. The model log has the same code.

**Test.** `test_follower_without_space_is_unavailable_until_its_disk_grows`, which fails without the fix.

**Cost.** A replica of 0.5.0 also refuses the reboot, but its reason says that `key_directory` lacks free space.
