# A leader with a slow link stalled its group, even after it hung

**Found by** an independent tester (a model). It is a regression, and partly fixed.

**How it showed.** Only the leader's uplink was limited, to 1.5 Mbit/s, and a release of 2 MiB began. A `policy pause` that started 3 s later took 20 to 51 s in five runs.
If the leader also hung at that time, it took 14 and 15 s. Version 0.3.0 elected another leader, and the pause took at most 2.3 s in both cases.

**Cause.** A follower counts [every part of a frame](bug-slow_transfer_deposes_leader.md) as a heartbeat, so that [equally slow links](bug-large_version_deposes_model_log_leader.md)
cause no election. It does not know whether the other links are faster. And the kernel goes on sending the megabytes that a hung process has queued.

**Fix.** `TCP_NOTSENT_LOWAT` limits the unsent bytes that a peer link queues in the kernel. With a hung leader, the pause then took 1.8 to 3.4 s in three runs.
A limit of 128 KiB instead of 32 KiB left 7.2 s.

**What remains.** A slow leader that runs is still not replaced promptly: the pause took 18 to 33 s in three runs. Stopping that replica ends the stall.
No fix was tried. It needs a measurement of the other links, and undoing the rule would again keep large entries from ever committing on slow links.

**Test.** `test_kernel_queues_at_most_128_kib_of_an_unsent_frame`. `test_leader_is_replaced_while_a_client_waits_if_only_its_links_are_slow` is an expected failure.

**Cost.** More writes for a large frame, whose transfer also pauses sooner while the sender's event loop is blocked. On a busy machine, a frame of 30 MiB over loopback took
0.10 and 0.19 s of CPU time (two medians of seven), against 0.14 and 0.15 s.

**Follow-up.** `.ci/test-newest` found that no peer link opened under the Python of conda-forge, whose `socket` module lacks `TCP_NOTSENT_LOWAT`. The constant is now defined here.
