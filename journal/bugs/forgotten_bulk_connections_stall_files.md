# Idle connections for chunks that a firewall had forgotten stalled a release

**Found by.** The load check, once it ran with payload files.

**How it showed.** After established connections were dropped silently, releases with a file took 6 to 9 s.

**Cause.** A replica keeps idle bulk connections for 30 s. A call on a dead one failed after 3 s, and its retry took the next.

**Fix.** If no byte of a request on a reused connection is acknowledged within 0.2 s, or a few round trips, the caller dials. If that succeeds while the request is still unacknowledged,
it closes all idle connections to that member, and repeats the request. Any failure of a connection closes them too.

**Test.** `test_call_replaces_the_idle_connections_that_a_firewall_has_forgotten`. It failed without the fix.

**Cost.** A congested link can cause a needless handshake.

**Review of a changed check.** An independent reviewer (a model) found `flip_random_bits` stricter than before, since it now damages payload files too.
