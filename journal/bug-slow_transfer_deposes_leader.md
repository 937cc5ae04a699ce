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

**Test.** `test_progress_of_an_incomplete_frame_is_reported`. `test_slow_tls_record_causes_no_election_while_a_client_waits` and
`test_decoding_a_large_version_in_a_worker_does_not_block_heartbeats` are expected failures. The latter is not strict: it measures time, and passed in one run of the whole suite.

**Cost.** One more Raft step for each read that completes no frame and has under 32 KiB. Not measured.
