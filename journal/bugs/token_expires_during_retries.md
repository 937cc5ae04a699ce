# A token that expired during retries counted as a denial

**Found by.** An independent tester (a model).

**How it showed.** A mock gave a federated Google token 4 s, and answered a listing with 503 for 6 s. `release` exited with 2. If the listing was that of
`_delta_log/`, it released a partition of a Delta Lake table. Version 0.3.0 failed both cases too.

**Cause.** The client retries a request with its first token, and the table check takes 401 for credentials that are limited to a prefix.

**Fix.** A request that ends with 401 after retries is made once more, with a current token. If it ends so again, that is an error, not a denial.

**Test.** `test_token_that_expires_during_retries_is_no_denial`.

**Cost.** Such a request can take twice `retry_limit_seconds`.
