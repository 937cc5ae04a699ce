# A store's outage had the error of invalid rows

**Found by.** An independent tester (a model).

**How it showed.** During status 503, `OutcomeWriter` raised a plain `InputError`, so an agent that retries `UnavailableError` and discards invalid batches lost its rows. `outcomes import` exited with 2, not 75, for an outage of its output.

**Cause.** Every error of a store became an `InputError`.

**Fix.** For a timeout, a failed connection, or status 408, 429, 500, 502, 503 or 504, the writer, `outcomes seal` and `outcomes import` raise an `UnavailableError`. It is also an `InputError`, so programs for 0.5.0 still catch it.

**Test.** `test_only_an_outage_is_retryable`.

**Cost.** The two commands exit with 75 instead of 2. `release` still exits with 2.
