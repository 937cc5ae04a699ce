# A long roster chain exceeds a proxy's body limit

**Found by.** An independent tester (a model).

**How it showed.** After 470 roster changes, a request for the mirror's head had 1,141,347 bytes. Behind a limit of 1 MiB, releases stayed
`logged`, with a reason that named that size. After 300 changes they were delivered.

**Cause.** Every request to a shard carries the whole chain, and the gate does not know a proxy's limit when it admits a link.

**Still open.** The limit must be raised. A fix needs [requests that carry only a suffix](bug-k26_revocations_exhaust_roster_chain.md), which was not
attempted. A cap of 1 MiB would refuse revocations at sites that have no such proxy.

**Test.** `test_release_passes_a_body_limit_that_the_roster_chain_exceeds` is an expected failure.
