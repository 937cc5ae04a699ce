# An upload fails above the documented 8 KiB/s

**Found by.** An independent tester (a model). Version 0.3.0 fails too.

**How it showed.** A part of 2 MiB timed out on a link of 12 KiB/s.

**Cause.** The upload shares the link with its two hedges, but its timeout assumes one copy.

**Not fixed.** A timeout for three copies was tried and undone. The tester's script then failed after 615 s, with a connection that broke after 31 s.
That time fits a copy that used up its retries; why its connections broke was not established. Delaying the hedges to the minimum rate was not tried:
a lost upload of 2 MiB would wait 266 s instead of 18 s, because the client reports no progress.

**Test.** `test_upload_timeout_allows_three_copies_at_the_documented_rate` is expected to fail. It covers only the timeout.

**Cost.** None.
