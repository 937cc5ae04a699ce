# Unwritten pages were read as stored

**Found by.** An independent tester (a model).

**Symptom.** A follower's `fdatasync` failed, and it was killed before it handled the error. After its restart it acknowledged entries that its disk
lacked, and a release left with one durable copy.

**Cause.** Linux marks the pages of a failed write as clean, and reports the error once. Only the process that saw the error dropped them from the
cache.

**Fix.** `open_file` syncs each file and drops it from the cache, so every role reads what the disk holds. The sync comes first because dirty pages
cannot be dropped.

**Test.** `test_file_is_synced_and_dropped_from_the_cache_before_it_is_read`. The script shows it on ext4 over a full loop device.

**Cost.** One more sync for each file at a start, and a cold cache afterwards. Not measured.
