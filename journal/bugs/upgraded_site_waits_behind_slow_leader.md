# A leader with a slow link was not replaced

**Found by.** An independent tester (a model).

**How it showed.** In log formats 1 and 2, with the leader's uplink at 1.5 Mbit/s, a release took 49 s and `set-budget` 46 s. In format 3, 16 MB of totals to a leader at 1 Mbit/s were `pending` after 155 s.

**Cause.** A follower counts a transfer's bytes as heartbeats, and the probe that compared links had been removed for its needless elections.

**Fix.** [A new probe](../slow-leader.md) covers large frames, the copy of files and clients' uploads. The script's release then took 4.5 s and its command 2.2 s, in one run.

**Test.** `test_leader_is_replaced_while_a_client_waits_if_only_its_links_are_slow`, which is the test of 0.4.0 again, `test_leader_with_a_slow_uplink_to_its_followers_is_replaced` and
`test_file_release_does_not_wait_for_a_leader_with_a_slow_interface`. All failed without the fix. Two tests had asserted that a slow leader stays beside fast followers. They now make all links slow, and keep their assertions.

**Cost.** Followers exchange up to 8 MiB whenever a transfer's time has doubled, from 1 s on. A follower of 0.5.0 answers no probe, so a slow leader stays until the group is upgraded.

**Review of a changed check.** An independent reviewer (a model) found the two tests with equally slow links as strict as before, and restored the 5 s of 0.4.0 in `test_link_probe_allows_for_the_round_trip_time`, which had been given 6 s.
