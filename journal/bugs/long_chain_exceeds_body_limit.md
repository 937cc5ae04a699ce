# A long roster chain exceeds a proxy's body limit

**Found by.** An independent tester (a model).

**How it showed.** After 470 roster changes, a request for the mirror's head had 1,141,347 bytes. Behind a limit of 1 MiB, releases stayed
`logged`, with a reason that named that size. After 300 changes they were delivered.

**Cause.** Every request to a shard carries the whole chain, and the gate does not know a proxy's limit when it admits a link.

**Left open, until [rosters got their own request](../roster-delivery.md).** The limit must be raised. A cap of 1 MiB would refuse revocations at sites that have no such proxy.

Sending the shard only the shortest prefix with the present replica keys, witnesses, enrolment and generation was tried, since that needs no new format. In the simulator it
delivered after links that change none of those. It failed again after one rotation of replica keys. With the limit before the witnesses too, as under one public URL, the roster change
itself failed, because they get the whole chain. A prefix would also hide a rotation from [a shard that refuses the site](quota_keeps_revoked_key.md). It was not kept.

A fix needs [requests that carry only a suffix](k26_revocations_exhaust_roster_chain.md), whose bodies auditors of 0.3.0 could not justify; that was not attempted.
Nor was probing each path before a link is admitted, which would keep deliveries going by refusing the revocation.

**Test.** `test_release_passes_a_body_limit_that_the_roster_chain_exceeds` is an expected failure.
