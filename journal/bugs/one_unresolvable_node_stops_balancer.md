# One host name without a record kept the balancer from starting

**Found by.** An independent tester (a model).

**How it showed.** A witness was lost with its DNS record. After a restart, nginx and HAProxy exited, so no site could release.

**Cause.** Both resolve a static server while they parse their configuration.

**Fix.** nginx [resolves names for each request](balancer_keeps_stale_node_addresses.md). HAProxy's servers have `init-addr libc,none`.

**Test.** `test_balancer_starts_with_unknown_names_and_follows_a_new_address`, in which nine of ten names have no record. It failed without the fix.

**Cost.** A misspelled host name shows as that node's 502 or 503, and no longer at the balancer's start. nginx still exits for a name without a dot that does not resolve.
