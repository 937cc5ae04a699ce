# Forwarded copies of a release blocked slow links between replicas

**Found by** an independent tester (a model).

**How it showed.** At 1 Mbit/s between a gate's replicas, three releases of 512 KiB in a row stayed pending for their 60 s, and a fourth could not read the plan. One copy takes 4.2 s.

**Cause.** A waiting client hedges through both followers, and repeats its totals every 5 s. The followers forwarded every copy, faster than their links carried them, and their
acknowledgements and cosignatures queued behind those.

**Fix.** A follower forwards one release or version of over 64 KiB at a time, and answers others with 503 and a delay of 1 s. Five releases then took 8 to 24 s. The slowest had two elections.
Sharing one reply among the copies was rejected, because that reply could be older than a later copy's request.

**Test.** `test_follower_forwards_one_copy_of_a_large_release_at_a_time`.

**Cost.** While a client cannot reach the leader, its concurrent large releases passed each follower in turn. That [starved some](waiting_release_blocks_forwarding.md), so only copies are refused now.
