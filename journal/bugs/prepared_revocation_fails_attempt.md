# A prepared revocation failed the releaser's running attempt

**Found by.** An independent tester (a model).

**How it showed.** `--prepare`, the copy, SIGHUP and the revocation all fell within the lead time of `releaser serve`. The day missed its send time.

**Cause.** An attempt kept the certificate that it loaded at its start. SIGHUP checked the files with another client.

**Fix.** `ReleaseClient` rereads its TLS files after a failed request, and repeats a request that got 403 once. A reload on SIGHUP alone would have missed the documented steps, which have no signal, and long-lived users of the Python API.

**Test.** `test_open_release_client_loads_the_certificate_that_replaced_a_revoked_one` in `tests/integration/test_certificate_revocation.py`.

**Cost.** One new TLS context for each failed request, and a second request for each 403. Not measured.
