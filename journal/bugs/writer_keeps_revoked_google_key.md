# An OutcomeWriter kept a revoked Google key

**Found by.** An independent tester (a model), as a lead.

**How it showed.** After the file of `GOOGLE_APPLICATION_CREDENTIALS` was replaced and its old key revoked, an existing writer got 401 from a mock store.

**Cause.** The client reads a service account's key once.

**Fix.** If the first request of a call is denied, the writer loads its credentials again, and repeats that request once.

**Test.** `test_revoked_google_key_is_replaced_by_the_rotated_one`.

**Cost.** One more request before a denial is reported.
