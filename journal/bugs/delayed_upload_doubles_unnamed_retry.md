# An unnamed retry counted twice when its first upload landed late

**Found by.** An independent tester (a model).

**How it showed.** Two threads failed in one outage. One retry took the other's name, its own upload then landed, and the seal listed both parts.

**Cause.** A retry recognised its name only by the stored object.

**Fix.** Each failed name keeps the digest of every content whose write under it failed, and a retry takes that name first.

**Test.** `test_retry_takes_its_own_name_while_its_failed_upload_is_in_transit`, which fails without the fix.

**Cost.** While a failed name remains, each unnamed write to a store is hashed once more. A retry with other bytes cannot be recognised, and needs `name`.
