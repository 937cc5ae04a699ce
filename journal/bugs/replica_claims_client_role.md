# A replica's certificate could act as any client

**Found by** an independent tester (a model), by reading.

**How it showed.** A follower forwarded a stop in the owner's name, and the leader logged it. A unit test reproduced that. docs/keys.md listed only reads for a leaked replica directory.

**Cause.** A forwarded request carries the identity that the follower claims to have seen.

**Fix.** The table lists it, for the model log too. No check can remove the ability: Raft trusts its members, so the same certificate can win an election, and then append a release or a stop without any request. Clients' signatures would bind only honest leaders. What needs the owner's key stays out of reach, and the replacement of the replica ends the access.

**Test.** `tests/unit/gate/test_leaked_replica.py` shows the ability, and that the revocation ends it.

**Cost.** None.
