# A replica's certificate could act as any client

**Found by** an independent tester (a model), by reading.

**How it showed.** A follower forwarded a stop in the owner's name, and the leader logged it. A unit test reproduced that. docs/keys.md listed only reads for a leaked replica directory.

**Cause.** A forwarded request carries the identity that the follower claims to have seen.

**Fix.** The table lists it, for the model log too. No check can remove the ability: Raft trusts its members, so the same certificate can win an election, and then append a release or a stop without any request. Clients' signatures would bind only honest leaders. What needs the owner's key stays out of reach, and the replacement of the replica ends the access.

**Test.** `tests/unit/gate/test_leaked_replica.py` shows the ability, and that the revocation ends it.

**Cost.** None.

## A second attempt

With the owner's requests no longer forwarded, 3 of the 47 tests of `test_forwarding.py` and `test_stop.py` failed, because a stop must work through any replica. That attempt also closed nothing:
one `AppendRequest` that claims the next term makes the other two replicas commit an invented stop, without a vote, a key or a forwarded request. The expected failure now has both variants.
Signed client requests would close only the first, and clients of 0.5.0 send none. Closing both needs every follower to verify a client's signature on every record, which is Byzantine fault tolerance and another log format.
