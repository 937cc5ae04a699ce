# Distant followers kept a leader with a slow link

**Found by** an independent tester (a model). No release had this bug.

**How it showed.** With round trips of 80 ms between the replicas, and 1.5 Mbit/s on the leader's uplink, a release of 2 MiB timed out and a `policy pause` took 38 s. On 0.3.0 the pause took 1.7 s.

**Cause.** [The followers' probe](slow_leader_uplink_stalls_group.md) had 0.2 s, and TCP's slow start needs several round trips even on a fast link.

**Fix.** A first probe gets eight more round trips, and opens the congestion window. A second one decides, and gets one more round trip. Both use the kernel's minimum round-trip time, which
excludes queueing. The verdict is dropped if the leader's frame ended or doubled its rate meanwhile, because slow start may have limited the leader too.
The pause then took 3.1 to 5.4 s in three runs. A single probe with five round trips failed in one of two runs.
Equally slow uplinks with round trips of 100 ms, and fast links with 160 to 300 ms, caused no election in five runs.

**Test.** `test_link_probe_allows_for_the_round_trip_time` and `test_slow_start_on_long_links_causes_no_election`. Only the script covers the probe's own slow start.

**Cost.** A probe that succeeds is sent twice.

**Review.** An independent tester (a model) did not agree with raising the script's limit from 5 to 10 s after a run of 5.2 s. The documented stall limit is 5 s, and 0.3.0 met it.
The limit is 5 s again, and [long links needed a further fix](long_round_trips_keep_slow_leader.md).
