# Large entries depose a healthy leader

**Found by** an independent tester (a model). Partly fixed.

**How it showed.** Eight releases of 512 KiB at 1 Mbit/s between three replicas caused four elections, although docs/failover.md promised none.
Five replicas at 8 Mbit/s with 150 ms each way had an occasional one, and a version of 65,536 sites had two or three. Every request finished.

**Cause.** While a client waits, a follower suspects a leader that shows no progress for about 0.4 s.

- A frame's progress was reported only for each 32 KiB, which took longer on the slow link.
- A probe's timeout ignores the round-trip time. On long links, a lost packet or a TLS record that exceeds TCP's initial window probably explains the silence. It was not traced.
- The decoding of 65,536 sites holds the interpreter's lock for 0.7 to 1.1 s, even in a worker.

**Fix.** Every received part of an incomplete frame is reported. Sixteen releases at 1 Mbit/s then caused no election, though followers still suspected the leader six times.

**What failed.** With that fix, the five replicas still had one election in 24 releases. An empty `SiteUsage.__post_init__`, which lets threads switch, shortened the decoder's
longest stall to between 0.1 and 0.4 s, but a version of 60 MiB still caused three elections on a busy machine, so it was left out.

**Second fix.** Each of a probe's two waits lasts at least the kernel's smoothed round-trip time, and bytes that the kernel receives meanwhile count as an answer.
The minimum round-trip time was tried first, and did not help at 1 Mbit/s, where queues delay packets by up to 1.7 s. Releases of 512 KiB, on a busy machine:

| Links | Before | After |
| --- | --- | --- |
| Five replicas, 8 Mbit/s and 150 ms | 2 suspicions in 12 releases | None in 24 |
| 1 Mbit/s for each peer port, 16 releases | 8 suspicions, 1 election, 6 to 12 s | 1 suspicion, no election, 6 to 19 s |
| 1.5 Mbit/s for each host's uplink, 12 releases | 112 suspicions, 24 to 43 s | 14 suspicions, 16 to 34 s |
| 1 Mbit/s for each host's uplink, with a queue of 1 s, 12 releases | 174 suspicions, 6 timeouts after 60 s | 17 suspicions, 1 timeout |

With limited ports, three of six longer runs settled at 18 s for each release, and none of six did before. In the two that were examined, both of the leader's links shared its port's limit.

**What remains.** The leader still changed in five of the six runs with limited uplinks, which also carry the deliveries and forwarded copies. A silence beyond the election timeout looks like a partition;
`test_leader_stays_if_equally_congested_links_delay_each_tls_record` is the expected failure.

**Test.** `test_progress_of_an_incomplete_frame_is_reported`, `test_slow_tls_record_causes_no_election_while_a_client_waits`, `test_long_round_trip_causes_no_suspicion_while_a_client_waits` and
`test_link_state_counts_the_bytes_of_an_incomplete_tls_record`. `test_decoding_a_large_version_in_a_worker_does_not_block_heartbeats` is an expected failure. It is not strict: it measures time,
and passed in one run of the whole suite.

**Cost.** One more Raft step for each read that completes no frame and has under 32 KiB. Not measured. On links with round trips of over 50 ms, a hung leader is suspected later, at the latest after the election timeout.
