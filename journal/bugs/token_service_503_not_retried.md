# One 503 from a token service failed a call

**Found by.** An independent tester (a model).

**How it showed.** `write_rows` with federated Google credentials raised InputError.

**Cause.** google-auth requests the token outside the store client's retries.

**Fix.** Its HTTP session retries 6 times, over about 30 s, whatever `retry_limit_seconds` is.

**Test.** `test_federated_google_credentials_are_exchanged_for_a_token`.

**Cost.** None known; not measured.
