# An upload timed out above the documented 8 KiB/s

**Found by.** An independent tester (a model).

**How it showed.** A part of 2 MiB failed on a link of 12 KiB/s.

**Cause.** The upload shared the link with its two hedges, but its timeout assumed one copy.

**Fix.** The timeout allows for three copies.

**Test.** `test_upload_timeout_allows_three_copies_at_the_documented_rate`.

**Cost.** An upload that is never answered fails after 384 s for each MiB instead of 128 s, beside the fixed part of its timeout.
