# A leader without an outbound path refused new witnesses

**Found by.** An independent tester (a model).

**How it showed.** While followers relayed for the leader, the site's own witness moved. `node update-roster` exited with 75, and releases
stayed pending. Version 0.3.0 logged the change.

**Cause.** The [check before a roster commits](unusable_roster_stops_releases.md) tried only the leader's path.

**Fix.** If that leaves no quorum, the followers try the new URLs of the owner-signed roster. A responsive follower of 0.3.0 is assumed to reach them.

**Test.** `test_roster_whose_new_witness_only_followers_reach_is_logged`.

**Cost.** One more call between replicas. While a follower runs 0.3.0, a wrong URL is logged, as in that version.
