# Throughput of a shard and a witness

**The problem.** The fleet night ended when the one shard leader had worked through its queue: 340 deliveries at about 2 ms
of its event loop each. Before that, each witness needed about 1 ms for each site. With one release in a request, the same
loop capped a shard near 590 releases a second.

## How it was measured

`python -m benchmarks.vendor_burst` runs one real shard group and one real witness, with TLS and syncs, under 340 scripted
sites whose requests are signed in advance. It verifies every reply. *Loop* is the CPU time of the server's event loop for one
request, *node* adds its threads and child processes, and *burst* is the elapsed time of 340 requests, divided by 340.

The figures are from 8 vCPUs of a 32-vCPU AMD EPYC whose other cores were busy, which makes everything up to twice as slow as
on an idle machine, as it is during a night. Consecutive runs of one commit differed by 50%. So the versions in one table ran
as separate clusters that took turns, burst by burst; two copies of one commit then agreed within 5%. Cells are the medians of
10 to 14 bursts, in microseconds. Compare within a table only.

Ed25519 verification was 28% of a shard leader's loop and 35% of a witness's. Replaying 40 leaves was 16% of the shard's, and
the rest was flat.

## Result

Commit `55ce2fc` against the result. This includes the cheaper Raft, syncs and clock of the same period.

| Request | Loop | Node | Each follower | Burst |
| --- | --- | --- | --- | --- |
| Delivery of 40 releases | 1,581 to 918 | 1,620 to 1,424 | 617 to 370 | 1,636 to 942 |
| Delivery of 1 release | 1,458 to 644 | 1,508 to 1,227 | 494 to 200 | 1,528 to 721 |
| Mirror head | 423 to 286 | 423 to 391 | 53 to 27 | 469 to 315 |
| `add-checkpoint` | 646 to 340 | 699 to 631 | | 664 to 353 |
| Witness report | 355 to 286 | 355 to 391 | | 362 to 294 |

The goal of 0.4 ms of a witness's loop is met. That of 0.5 ms of a shard's is **missed**: the best bursts took 621 and 268 us.
One request to an idle server is only 0 to 18% quicker; it waits for wake-ups and syncs. At 340 sites the shard's queue no
longer ends the night. Total CPU time does, and that decided the trade-offs below.

## Signatures off the event loop

In a burst, handlers hand their signatures to a pool, which verifies them in batches and caches the valid ones. The handlers
then make all their checks as before. Burst time, and the node's CPU time in brackets:

| Request | On the loop | Threads | Two child processes |
| --- | --- | --- | --- |
| Delivery of 40 | 2,034 (2,011) | 2,486 (3,173) | 1,363 (1,930) |
| Delivery of 1 | 1,419 (1,427) | 1,533 (2,303) | 794 (1,348) |
| `add-checkpoint` | 573 (595) | 499 (785) | 401 (658) |

**Wrong guess.** libsodium releases the GIL, so threads were expected to work. They were slower than no pool on a shard. A
thread must take the GIL back after each signature, and each handover stops the loop.

**When to use the children.** With arrivals spread over 0.5 s, the children cost CPU time, because each small batch wakes one.

| Requests in one loop iteration that go to a child | Shard's CPU time | Shard's p95 latency | Witness's CPU time |
| --- | --- | --- | --- |
| Never | 1,557 | 66 ms | 922 |
| 2, or any while a child is busy | 2,013 | 32 ms | 981 |
| **3** | 1,859 | 31 ms | 903 |
| 5 | 1,838 | 43 ms | 847 |

The rule regulates itself: verifying on the loop lengthens an iteration, so more requests arrive in the next.

**Whole checks in the children** is commit `08c177b`, reverted in `32f919c`. A child replayed the leaves, verified the checkpoint
and returned the new ledger. For 40 releases the loop went from 1,175 to 904 and the burst from 1,246 to 1,066, but the node's
CPU time from 1,846 to 2,327. It would be the right design if one shard's queue became the limit again.

## Other changes

| Change | Gain by itself |
| --- | --- |
| A shard saves its derived state after 16 MiB of records, not 256 KiB | Loop 1,499 to 1,320, follower 731 to 647; measured with a cheaper Raft. The save moves behind the burst, and a restart replays more. |
| Segment rows are written with that save; a follower compares the checkpoint without parsing its signatures | Loop 1,320 to 1,268, within the noise; follower 647 to 536 |
| Notes and checkpoints are msgspec structs; rosters cache their keys | Parsing a note -38%, checking a cached checkpoint -20%, in a tight loop |
| Complete siblings are read directly | Building an inclusion proof -40%, in a tight loop |
| A process caches the note lines that it signs | Two verifications fewer in a gate leader's round; not timed |

**One set of ledger rules.** `apply_run` had its own copy of three admission rules. Now `verify_admissions` checks any number of
queries, and `apply_leaf` is a run of one leaf. Prediction remains, but only as a quick way to decode. A run of 40 takes the
same 110 us as before, of which hashing is 60, and a single leaf takes 2 us more. Parsing every entry instead of predicting it
was simpler, and 20 to 30% slower.

## What failed or was rejected

- **A batching delay under load.** With arrivals spread over 0.5 s, a delay of 4 ms saved 15% of a witness's CPU time and 15% of
  a shard group's, and added 4 and 20 ms to their p95 latency. The saving is about 1 ms for each site, or 12 ms of the night.
- **A native module**, with SHA-256 on the x86 SHA extensions and a loop that calls libsodium without the GIL. A Merkle node took
  0.24 us against 0.89, a run of 40 about a third less, and an inclusion proof half. It was never committed: that is about 2% of the
  night, for a hash function of our own and a private address inside PyNaCl.
- **Another Ed25519 library.** One verification: PyNaCl 85 us, solders 72, ed25519-zebra 61, cryptography 144. The quicker two are
  bindings made for blockchains, and verification is only about 6% of the night's CPU time.
- **Verifying fewer signatures.** A gate already sends exactly the quorums.
- **Preallocating the witness's file.** A write and sync took 681 us against 797, which is not worth a new file format.
- **Cheaper reads for auditors.** A poll reaches only the gate. Shards and witnesses see an auditor once a minute.

## A fault found on the way

`SiteLedger.lifetime_rho` exceeded 64 bits after 19 fully spent periods at epsilon 1e6. The snapshot could then not be encoded,
which would have stopped that site's gate and every replica of its shard. The field now saturates. Reports never used it.

## A child's output could validate a forged signature

The pool took every non-zero byte on a child's stdout as "valid". A `sitecustomize` module or `.pth` file that prints a line, as
monitoring agents can, thus made the first claims valid whatever their signatures, and shifted all later results. A test with such a
module cached three forged claims. Now any byte other than 0 or 1 stops the child, and the node verifies the signatures itself.

## The tricks in the trust path are gone

**Verifier processes.** A check had become a lookup in a global cache that a child's output filled. The cache is now an `lru_cache`
around the verification itself, so it holds only what this process has verified. A shard without a leader spreads verification over
its three replicas instead.

**Predictive decoding.** Every entry of a run is parsed. Verifying a bundle of 300 nights, in four pairs of nine runs side by side,
went from 3.77-3.85 to 4.19-4.32 times the cost of its hashes and signatures: 1.12 times, within the 1.2 that was allowed.

## One shard without a leader

`python -m benchmarks.vendor_load deliveries`, on a machine with other work, where a verification took 49 to 104 us. Figures are
microseconds of one replica's event loop for each delivery to the shard. Runs of one version differed by up to 20%.

**Roofline.** The replica that takes a delivery verifies 7 signatures, makes 2 and serves one HTTP request; all three hash the leaf.
With 104, 39 and 81 us for those, that is 298 us of each loop, or 3,350 deliveries a second: the target itself, with no Python at all.
With the checkpoint's 6 signatures on a thread it is 90 us.

| Change | Loop | Whole replica | Result |
| --- | --- | --- | --- |
| Before | 575-750 | 605-790 | 1,340-1,570 a second; libsodium was 25% of the profile |
| The checkpoint's signatures on a thread, in one native call for all waiting requests | 460-500 | 615-655 | Kept: 1,820-1,870 a second, under a higher load |
| No generator context managers or frozen dataclasses on the path | 400-450 | 590-640 | Kept, as it adds no code; not told apart from the noise |
| 32 handler starts in each iteration, not 8 | 360-450 | 540-630 | Rejected: 8 to 14% fewer deliveries in three pairs of runs |
| A collector threshold of 20,000 | 390-410 | 580-600 | Rejected: 3% |
| That, with 16 starts and a save after 16,384 records | 380-420 | 575-610 | Rejected: no further gain |

**Why this thread works.** The earlier pool took the GIL back after each signature. `tlog/_ed25519.c` calls the same libsodium function
as PyNaCl, in a loop without the GIL. The price is an import of `nacl._sodium` for that function's address. There is no cache: a request
awaits its own results. Because it now waits between the replay and the append, it checks afterwards that the mirror is unchanged. Without
that check, a longer conflicting branch replaced a stored one, as a test shows.

**What remains** is flat. As shares of the loop: the request's signature 8%, the two signatures that it makes 3%, socket and TLS writes 8%,
uvloop and TLS reads 9%, the SQLite save 8%, storing the peers' records 10%, and rounds and exchanges about 10%. Moving the request's
signature to the thread was estimated at 4%, and not built.

**A witness** was left as it is. Its three verifications are 42% of its loop, and sockets, TLS and uvloop another 23%. No Python function
has more than 2%. A thread would shorten its queue but save no CPU time, and more witness groups do the same.

## Years of running

`python -m benchmarks.memory_soak` found two causes. SQLite's page caches, the signature cache and the ledger's windows are bounded and small.

| Cause | Before | After |
| --- | --- | --- |
| A shard cached 8,192 signed receipts, each to save one 18 us signature. The cache is deleted. | 57 to 86 MiB over a million releases | 62 MiB |
| A connection and its HTTP parser formed a cycle, so 0.3 MiB of TLS buffers outlived each closed connection until a full collection. | Gate leader 70 to 91 MiB at 300,000, and rising | 76 MiB |

**Wrong guess.** The first soak kept its connections open, and showed a level gate leader. The growth appeared only once the client
reconnected, as a nightly releaser does.
