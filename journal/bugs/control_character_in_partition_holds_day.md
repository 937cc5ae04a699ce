# A control character in a partition value holds a day in an object store back

**Found by.** An independent tester (a model).

**How it showed.** fastparquet does not percent-encode partition values. With a tab in one, each listing failed, and the log quoted part of the cell.

**Cause.** obstore rejects any key with an ASCII control character, and its error quotes the key's segment in a form that the redaction does not cover.

**Fix.** The message no longer quotes the key. **The day is still held back.** obstore also rejects such a key in a direct request, and treats `%09` as
literal text (both tried on its memory store). Skipping the key would drop rows. A key with `//`, or a segment `.` or `..`, holds its day back too.

**Attempt, undone.** `24770c2f` listed an S3 day again with `encoding-type=url`, through urllib3, and read each such key with a client whose endpoint held the key's encoded start.
That read the day from MinIO. But an independent tester (a model) found that a stalled listing then delayed SIGINT and SIGTERM by 63 s, and that 5 s of 503 replies refused the day
despite `retry_limit_seconds` ([its entry](encoded_listing_ignores_signal_and_retry_limit.md)). It also needed a second HTTP client with its own TLS and proxy settings, and let undocumented behaviour of
obstore decide where signed requests go. It could not be tried on AWS, and covered neither Google nor Azure. The bug loses nothing and names its cause, so the attempt was the greater risk.

No newer obstore than the pinned 0.12.1 existed at the last check, just before 0.6.0, and any other client has the second client's costs.

**Test.** `test_rejected_key_is_not_quoted`. `test_partition_value_with_a_control_character_is_read` and `test_partition_value_with_two_slashes_is_read` are expected to fail.

**Cost.** The operator must find the key with the store's own tools.
