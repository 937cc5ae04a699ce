# A stalled body or upload was not repeated

**Found by.** An independent tester (a model).

**How it showed.** One stalled connection blocked a release, and another a write.

**Cause.** Hedging ended with a download's headers, and did not cover uploads.

**Fix.** Downloads have a timeout between bytes, and a failed body is requested again. That timeout would also end a slow upload, so uploads
have a client of their own. They are hedged, which is safe now that each is conditional.

**Test.** `test_body_that_stalls_after_the_retry_limit_is_requested_again` and `test_upload_without_a_reply_is_repeated`.

**Cost.** A bucket has three clients, with separate connections and tokens. Building them takes 12 to 14 ms of CPU time, against 7 to 8 ms.
A store that needs over 15 s for a first byte needs a higher `retry_limit_seconds`.
