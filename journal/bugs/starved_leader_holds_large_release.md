# A leader that was short of CPU time held a large release

**Found by** an independent tester (a model). No release had this bug.

**How it showed.** With 12 busy processes on the leader's one core, a release of 8 MiB took 51 to 63 s, or timed out. Version 0.3.0 replaced that leader, and took 9 and 13 s.

**Cause.** The leader sent [heartbeats](large_version_deposes_model_log_leader.md) while it drew noise. So the client asked no follower, and no follower probed the leader.

**Fix.** While noise is drawn, a request gets only its first heartbeat, which promises 3 s. The release then took 10.5 and 11.3 s.
Ending the heartbeats once their timers had been late by 3 s in total was tried first, and the release still timed out.

**Test.** The `take_noise` case of `test_release_is_delivered_although_the_leader_lacks_cpu_time`.

**Cost.** If the noise takes over 3 s, the client sends copies through the followers, as with 0.3.0. On equal uplinks of 25 Mbit/s, three releases of 8 MiB took 24.4, 19.2 and 19.6 s,
against 21.6, 19.7 and 19.4 s. At 10 Mbit/s, one timed out after 64 s and one took 45 s, against 62 and 56 s.

**Second fix.** A shortage also held the client while the leader had leaves to replicate, witness or deliver, which is the test's last case. A replica now sends no heartbeat while
its timers of 0.1 s are late by more than that on average. Heartbeats resume after 0.5 s of punctual timers, so a single stall causes no copy.

The limit of 2 MiB stays. Without heartbeats, a releaser of 0.4.0 sends copies across the replicas' links. With heartbeats for every request, a hung leader would cost each client 3 s instead of 0.4 s.
