# A slow download never finished

**Found by.** An independent tester (a model).

**How it showed.** 75 files that shared 500 kB/s failed after 120 s.

**Cause.** Every request had a total timeout of 2 minutes.

**Fix.** Downloads have [only a timeout between bytes](store_stalled_request_not_repeated.md). The day then took 146 s. The client
reports no progress of an upload, so its timeout grows by 1 s for each 8 KiB.

**Test.** `test_download_that_makes_progress_has_no_total_timeout`. It cannot shorten the literal of 0.3.0, but fails if downloads get the
listings' timeout again.

**Cost.** None known; not measured.
