# A leader with a slow link stalled its group, even after it hung

**Found by** an independent tester (a model). No release had this bug.

**How it showed.** Only the leader's uplink was limited, to 1.5 Mbit/s, and a release of 2 MiB began. A `policy pause` that started 3 s later took 20 to 51 s in five runs.
If the leader also hung at that time, it took 14 and 15 s. Version 0.3.0 elected another leader, and the pause took at most 2.3 s in both cases.

**Cause.** A follower counts [every part of a frame](slow_transfer_deposes_leader.md) as a heartbeat, so that [equally slow links](large_version_deposes_model_log_leader.md)
cause no election. It does not know whether the other links are faster. And the kernel goes on sending the megabytes that a hung process has queued.

**Fix.** `TCP_NOTSENT_LOWAT` limits the unsent bytes that a peer link queues in the kernel. With a hung leader, the pause then took 1.8 to 3.4 s in three runs.
A limit of 128 KiB instead of 32 KiB left 7.2 s.

That left a slow leader that runs: the pause took 18 to 33 s in three runs. Undoing the rule would again keep large entries from ever committing on slow links.
So once a frame has blocked heartbeats for 1 s, a follower sends the other followers as many bytes as it received in that second, up to 1 MiB. If enough for a majority
answer at five times the leader's rate, it suspects the leader, and counts no partial frames for the rest of the term. The probe uses two frames that 0.3.0 already knows.
With equal uplinks the ratio is at most about two, because the leader sends one more copy. The pause then took 1.2 to 1.6 s in three runs. Waiting for the election timeout instead of suspecting at once left 2.3 to 4.6 s.

With equally slow uplinks of 1 and 1.5 Mbit/s, one follower wrongly found the leader slow, once in 24 releases. A follower probes again only after 60 s without a slow frame,
so such errors cannot restart a transfer for ever. For the same reason, a probe that fails by chance leaves a slow leader in place for that transfer.

**Test.** `test_kernel_queues_at_most_128_kib_of_an_unsent_frame`, `test_leader_is_replaced_while_a_client_waits_if_only_its_links_are_slow`,
`test_leader_with_slow_links_stays_if_every_majority_needs_it` and `test_probe_that_overestimates_the_links_restarts_a_transfer_only_once`.

**Cost.** More writes for a large frame, whose transfer also pauses sooner while the sender's event loop is blocked. On a busy machine, a frame of 30 MiB over loopback took
0.10 and 0.19 s of CPU time (two medians of seven), against 0.14 and 0.15 s. A probe occupies equally slow links for about 1 s. Each Raft step evaluates one more condition; not measured.

**Follow-up.** `.ci/test-newest` found that no peer link opened under the Python of conda-forge, whose `socket` module lacks `TCP_NOTSENT_LOWAT`. The constant is now defined here.
Another model checked its value, 25, against `linux/tcp.h`, which all architectures share. Servers run only on Linux.

**Review.** An independent tester (a model) agreed that `test_leader_outlasts_a_large_frame_only_while_that_makes_progress` is as strict as before. Its duration and assertion are unchanged, and its new bandwidth
limit states the premise that all links are slow. A slow leader was also replaced beside followers of 0.3.0, as a leader of 0.3.0, and in a group of five with one member down.
Equal shapers of 8 Mbit/s with bursts of 1 MiB caused one needless election in two releases. That case of `test_equal_traffic_shapers_cause_no_election` is expected to fail.
