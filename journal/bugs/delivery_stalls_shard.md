# One delivery blocked a shard replica for 15 s

**Found by** an independent tester (a model).

**How it showed.** A delivery of 6,000 `set-budget` entries with an invalid checkpoint delayed another site's release beyond 10 s.

**Cause.** The replica replayed every leaf on its event loop before it looked at the checkpoint. A budget costs 2.5 ms, and a site's share priced only requests and bytes.

**Fix.** Checking the signatures first is not enough, because witnesses cosign any consistent tree, and the peers replay the record too. So a record whose estimated cost exceeds
64 commands or 8,192 releases must first hash to a witnessed checkpoint. It is then replayed one run for each loop iteration, on the peers as well, and each log has one such replay at a time.
A worker thread was not used: it would hold the interpreter lock for 5 ms at each of the loop's system calls.
A share now also pays for the measured CPU time of its handlers, and runs at most 8 of them at once. The unsigned checkpoint queries, which had no share, have one.

A [quota](one_site_fills_shard_disk.md) bounds the stored bytes. A rebuild of derived state still replays each record in one step.

**Test.** `test_many_commands_are_replayed_in_steps_and_only_if_witnessed`, `test_shard_limits_unsigned_queries_by_their_site`, `test_cpu_time_is_charged_even_after_a_wait_and_for_a_failure`.

**Cost.** A costly record is replayed by the peers after the first replica, and is repeated until they have it. One site's backlog gets a quarter of a core. Two reads of the CPU clock for each step of a handler.
In single runs on a busy machine, five years of one site took 4.8 s to deliver, against 2.6 s with 0.3.0. With four commands a day they took 12.3 s against 4.9 s, and an emptied replica copied them in 9.0 s against 2.8 s.
