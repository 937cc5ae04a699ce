# A catch-up showed the vendor how long each early upload took

**Found by.** An independent tester (a model).

**How it showed.** With three due days on a slow link to the gate, the witnesses saw proofs of the roster 50, 46.5 and 43 s before the send time. An upload's duration depends on whether un-noised totals exceed 512 clip norms.

**Cause.** The days were uploaded in turn, and each renewed the proof if that was 2 s old.

**Fix.** All days start at the fixed time, and share one proof.

**Test.** `test_catch_up_shows_the_vendor_no_duration_of_an_upload`.

**Cost.** The leader holds the days' payloads at once. Beyond its 160 MiB or 64 uploads, a day still waits for another and then renews the proof. With the default `memory_limit_mib` and `catch_up_days`, that needs a day with over 32 MiB of payloads after an earlier one.
