# An open client's first call failed after a new authority

**Found by** an independent tester (a model), who read it in the code.

**How it showed.** A `ReleaseClient` was opened, `site renew-certificates --new-authority` replaced its files, and the gate restarted. The client's first call raised
`AuthorizationError`. A client that had called the gate before did not fail, in one run.

**Cause.** The client reread its files after a refused handshake, but did not repeat the request. Refusals for a majority of the replicas end a call.

**Fix.** It repeats the request once with the reloaded files, as it does after status 403.

**Test.** `test_first_request_after_a_new_authority_succeeds_only_with_its_files`.

**Cost.** A client with wrong files makes two handshakes with each replica before it fails.
