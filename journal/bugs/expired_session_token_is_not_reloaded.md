# OutcomeWriter kept an expired AWS session token

**Found by.** An independent tester (a model), on a mock of S3.

**How it showed.** After the credentials file got a new token and the old one expired, every `write_rows` failed until the client's key cache expired.

**Cause.** The writer reloaded its credentials only after status 401 or 403. S3 answers an expired token with 400.

**Fix.** It also reloads after 400. The error code `ExpiredToken` cannot decide, because the first request is a HEAD, whose reply has no body. Status 400 is
not mapped to `PermissionError`, which readers take for an optional file that they may skip.

**Test.** `test_expired_session_token_is_replaced_by_the_rotated_one`.

**Cost.** One more request before any other 400 is reported. Not measured.
