# A read outage made replicas discard intact logs

**Found by.** An independent tester (a model). No release had this bug.

**Symptom.** The replicas' storage failed every read for 25 s. All three discarded their logs, and a `logged` release was lost. Replicas of 0.3.0
lost nothing.

**Cause.** An [unreadable page counts as damage](unreadable_sector_is_not_repaired.md) unless three sample pages fail too. But the kernel serves a
cached page without the device, and a log's last page is usually cached. No member could supply the entry, so each gave it up.

**Fix.** The file is dropped from the cache before the samples are read. If one of them is readable, the failed page is read once more, because the
outage may just have ended.

**Test.** `test_cached_page_does_not_hide_an_unreadable_device` and `test_device_fault_that_ends_before_the_samples_are_read_gives_no_zeros`. The
script injects errors for the pages that `mincore` reports as uncached; no failing device was tried.

**Cost.** A cold cache after a read error. Not measured.
