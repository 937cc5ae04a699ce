# A slow leader without a successor was deposed repeatedly

**Found by.** An independent tester (a model).

**Symptom.** With one of three replicas down and leader syncs of 4 s, two releases each timed out after 60 s, with 20 elections. Version 0.3.0 had none.

**Cause.** A leader cannot tell a dead follower from one that is cut off from it alone, so it tries a transfer. The successor then asks who answers, and
the leader stays silent while it writes. But the successor also counted the leader's replies after the transfer was cancelled.

**Fix.** The successor's request to the leader has the current term, and a leader answers such a request only during a transfer. Older versions refuse it,
which counts as before. See also [the stale replies](abandoned_transfer_deposes_healthy_leader.md).

**Test.** `test_slow_leader_without_a_successor_stays_while_a_client_waits`.

**Cost.** None measured: the script's releases take 13.1 and 13.5 s, as with 0.3.0. Each futile transfer still refuses proposals for up to 1 s.
