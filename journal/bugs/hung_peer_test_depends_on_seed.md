# A bound on polls held only for some seeds

**Found by** a model whose new message between shard replicas changed the simulator's random draws.

**How it showed.** The first poll of `test_polls_and_audits_wait_out_no_hung_peer` took 0.52 s instead of at most 0.3 s. Without the new message, it exceeded the bound for 28 of 40 seeds.

**Cause.** The test ignored the result of its first audit, which found an empty log 40 ms after the start. It then hung the leader, so the followers needed an election before they had any head to serve.

**Fix.** The test waits for readiness, and requires a proven first audit. Its bounds, faults and seed are unchanged.

**Test.** It passed for each of 12 seeds. An independent tester (a model) agreed that the test was wrong. Over 20 seeds without the wait, only the first poll exceeded 0.2 s,
with at most 0.72 s, and the next audit was proven. No promise excludes that election. On real processes, with the leader paused before the first checkpoint,
an audit that began as the witnesses returned was `incomplete`, and the next, 1 s later, was proven.

**Cost.** None.
