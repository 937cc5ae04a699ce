# A retry was refused although the sealed day had its rows

**Found by.** An independent tester (a model).

**How it showed.** A write failed after the store had taken its part, and the day was sealed. The retry raised `ConflictError`, whose advice put the same 100 rows in a second window.

**Cause.** A write to a sealed day was refused without a look at the part.

**Fix.** A refused write returns if the sealed day has the same part under its `name`, or under that of one of the process's failed writes. Beside a store's pending manifest that lacks the part, its outcome is unknown.

**Test.** `test_retry_of_a_failed_write_returns_if_the_sealed_day_has_its_rows`. `test_write_after_a_failed_seal_changes_no_part` expected `ConflictError` for rows that the next seal takes, and now expects the unknown outcome.

**Cost.** A refused repetition reads the stored part twice. A retry whose bytes differ, as with new timestamps, is a replacement, and is still refused.

**Review.** An independent tester (a model) agrees: the change to `test_write_after_a_failed_seal_changes_no_part` is justified and as strict: the next seal takes the repeated rows, so `ConflictError` was false, and the test now excludes it and keeps its row count.
