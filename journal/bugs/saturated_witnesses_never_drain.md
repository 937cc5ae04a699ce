# Saturated witnesses did little but handshakes

**Found by** an independent tester (a model).

**How it showed.** In `benchmarks.vendor_load night --one-plan --sites 4250 --clients 8 --witness-cores 1`, 1,298 sites finished in 500 s, and 1,535 in a second run of 150 s.
A witness accepted about 110 connections a second, and cosigned 7 checkpoints. With three client processes, which were themselves saturated, all finished in 357 s.

**Cause.** A batch lets 64 accepts go first, and their time shrinks the batch to a few requests. Each connection brought another request, so the queue grew until its requests timed out, and their retries opened more connections.

**Fix.** A batch starts at least two requests of under 32 KiB for each accept since the last one. All sites then finished in 23 to 30 s in three runs, with about 1.5 new connections each instead of 15 to 20.
Two of those runs had a minimum for larger requests too. It was left out: `backlog_drain` on three cores took 43 s with a scaled one, and showed no collapse without it.

**Test.** `test_requests_are_started_faster_than_slow_handshakes_add_them`.

**Cost.** During a burst of connections a batch can have 128 requests, and so exceed 30 ms. On a busy machine, that `backlog_drain` took 38.5 s, against 35 and 40 s before.
