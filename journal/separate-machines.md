# Faults on separate machines

**Problem.** `tests/faults` simulates a power loss, and runs on one kernel. Do the promises hold when real disks drop
unsynced writes, and when one machine takes a replica of many sites, witnesses and shard replicas with it?

**Method.** `benchmarks.fleet_hosts provision --workload load` placed 120 sites, 2 witness groups, 3 shards and the model
log on six 8-core machines, with no two members of a group on one. Two more machines ran `tests.load`: releases, retries
with changed input, concurrent duplicates, audits, concurrent merges, and the proxies that record the boundary. Faults
were drawn at random about every two seconds, so most began before the last one's recovery had ended. After a power cut,
the runtime directories were erased, as a reboot does. A destroyed machine was replaced by one with the original keys and
empty data. The next was destroyed only when every node was ready again. `python -m tests.history --max-clock-offset 1`
judged the record.

| | First run, `1954bef` | After the last fixes, `3f136f0` |
| --- | --- | --- |
| Power cut of one machine, and of all six at once | 30 and 5 | 38 and 5 |
| Machine destroyed, and replaced 70-80 s later | 2 | 2 |
| Partition, of which one-way | 58, 24 | 39, 16 |
| Machine paused | 24 | 29 |
| Disk limited to 100-300 operations a second, some with packet loss, reordering and duplication | 23 | 30 |
| SIGKILL or SIGSTOP of a third of a machine's nodes | 60 | 63 |
| **Faults**, and seconds of load | **202**, 600 | **206**, 510 |
| Releases, all delivered | 155,535 | 155,436 |
| Boundary requests; audits; merge calls | 116,686; 4,009; 31 | 103,230; 3,437; 27 |
| **Violations** | **0** | **0** |
| Failed simulator seeds, of 0 to 100,799 | 45 | 1, an error of the test |

A replacement's 65 nodes were ready 4-7 s after they started.

## The first run

The simulator did better at finding bugs. Of 100,800 seeds on the same commit, 45 failed. They had five causes in the
product, which [simulation.md](simulation.md) describes, and one race in the test, which looked like a fork. The real
machines met none of them: four needed a flipped bit, and one a failed leadership transfer. Seeds that fail once in 20,000
also show that a few thousand passing seeds prove little.

One mistake of the set-up: a cluster provisioned under `/dev/shm` gets a relative `runtime_directory`, because that is in
the same top-level directory. After copying, it pointed to the disk. Every node refused to start, and said why.

## The check after the last fixes

The promises were listed again from the design, the README, `docs/guarantees.md` and `docs/architecture.md`.

| Promise | Evidence in the record of `3f136f0` |
| --- | --- |
| P1. Nothing leaves unlogged | Every leaf in a proxied request is in the final log, under a checkpoint with both quorums. |
| P2. The cap holds; a retry is identical and charged once | The checker replayed every ledger, against 21,633 release calls with retries and duplicates. No budget ran out. |
| P3. One history; nothing acknowledged disappears | Every checkpoint that a client, proxy, replica or witness showed is a prefix of the final log. No site halted or needed a successor. |
| P4. Versions list exactly what they used, once | The 20 versions list 155,436 releases. `model verify` recomputed all 20 bit for bit. |
| P5. Nothing is sent without a quorum; views never roll back | Every sent checkpoint has a replica majority's cosignatures, and no audit moved backwards. Intervals without a quorum were not recorded. |
| P6. Raw data never leaves; closed schema | Every request matches the schema, with no canary or exact total. No canary is on a node's disk or in its log, on the six final machines. |
| P7. Faults cost only time | Everything was delivered with no recovery command. No node's log that was read holds an error. |
| Reboots are unlimited, and an empty disk refills from peers | Five power cuts of everything, and two replacements |
| With a quorum up, a merge or audit covers all earlier deliveries | The final merge and each site's final audit |

This record says nothing about wrong clocks, period changes, exhausted budgets, old disks, key changes, five replicas,
recovery beyond the bound, dishonest parties or the noise distribution. `tests/faults`, the simulator and the unit tests
cover those. Sites had used most of their keys by the last 90 s, so the last faults mostly met retries.

Seed 62326 reported that a mirror differed from its log. The leader had found damage in its database and refused the
test's read, and a follower that still lagged answered with 17 of 26 leaves, as `/v1/leaves` permits. They were a prefix
of the mirror. The test now repeats the read until the page is complete or the timeout ends, requires the pages to
agree, and compares as before. That seed then passes. The others were not run again: each had a complete page at the
first read.

## The check after the second pass on speed

A receipt is now committed after the reply, only a quorum is asked for cosignatures, heartbeats and the election backoff
changed, and shards and witnesses verify bursts in child processes. The method is the same, with 168 sites, four client
machines, and these additions:

- Every site also released one query at each multiple of 8 s, to cause bursts. The other calls were paced so that keys
  lasted: new releases were acknowledged until the last fault.
- Each power cut of all machines came within about a second of a burst, when most receipts were uncommitted. After the
  last one the clients stopped before the machines started, so the gates had to recover those receipts unprompted.
- Before any linearizable read, which would commit a receipt, `/v1/receipts` was read from all 504 replicas. A separate
  script compared those lists with the mirror's, the proxies' records and the audits. `tests.history` does not do that.
- One partition separated all six machines for 12 s, and was recorded as a quorum loss of every site.

| | `b349915` | After the fix below, `211ba82` |
| --- | --- | --- |
| Power cut of one machine, and of all six at once | 25 and 3 | 25 and 3 |
| Machine destroyed, and replaced with empty data about 80 s later | 1 | 1 |
| Partition, of which one-way | 27, 17 | 28, 18 |
| Machine paused | 9 | 9 |
| Disk limited to 100-150 operations a second (11 with a lossy link; once on all machines for 25 s) | 18 | 19 |
| Link with 15% loss, reordering, duplication and delay | 4 | 4 |
| SIGKILL, SIGSTOP or SIGTERM of a third of a machine's nodes | 135 | 118 |
| SIGKILL or SIGSTOP of a machine's verifier processes | 60 | 49 |
| **Faults**, and seconds of load | **282**, 574 | **256**, 546 |
| Releases, all delivered | 176,676 | 169,130 |
| Release calls; boundary requests; audits; merge calls | 28,944; 183,309; 5,891; 37 | 27,675; 166,810; 5,617; 35 |
| **Violations** reported by `tests.history` | **0** | **0** |
| Releases that a client saw as delivered | 175,773 | 169,004 |
| Of those, without a receipt on all three replicas or without `delivered_at` in the final audit | 0 | 0 |
| Versions, each recomputed by `model verify` | 28 | 26 |
| Signatures sent to verifier processes by witnesses, and by shards (sampled, so at least) | 19,071 and 11,687 | 25,470 and 15,995 |
| Checkpoints that went to three witnesses in their first 0.2 s, and to four | 21,090 and 2,978 | 20,196 and 2,956 |
| Sites with a receipt under 1.5 s old at a power cut of all machines, summed over the three | 374 | 457 |
| Failed `system` seeds, from 100,000 | 1 of 72,000 | 1 of 108,000, the same |
| Failed `restore` seeds, from 100,000 | 1 of 12,000 | 1 of 12,000, the same |

The evidence for P1 to P7 is of the same kinds as above, and P5 now has an interval without a quorum. No node logged an
error, exited by itself or halted, and no canary is on a final machine's disk or in any log.

### Receipts around a change of leader

The script also demanded more than the documents promise: equal lists in gate and mirror, and a `delivered_at` that never
changes. Both failed rarely. `docs/protocol.md` states the first case.

- First run: 2 of 23,520 receipts are in the mirror only. A deposed leader's delivery was committed by the shard between its
  successor's read of the mirror's head and its successor's delivery. The next receipt covers those releases, and the
  clients got that one.
- Second run: 3 of 5,617 audits showed a `delivered_at` that was 2 to 7 s late, for 39 releases, and a later audit had the
  right time. In the case that was traced, the leader changed within seconds of the receipt, and the audit overlapped the
  failover, so it saw only the shard's next receipt. The deferred commit widens this window from one commit to 2 s.
  After this run, the auditor was changed to read from the mirror every receipt newer than the gate's. A unit test covers that, and
  a shorter run followed.

### The run after the auditor's change

At `02b558b`, the same 168 sites ran for 266 s, with an audit interval of 6 s instead of 15 s. There were 130 faults: 15 power
cuts (one of all six machines), 24 partitions (3 one-way), 3 paused machines, 59 signals to a third of a machine's nodes, and
29 to its verifier processes.

- `tests.history` found **0 violations** in 18,712 release calls, 111,932 boundary requests, 6,309 audits and 17 merge calls.
- All 138,672 releases were delivered, and `model verify` recomputed the 13 versions that list them.
- No audit showed a `delivered_at` that later changed. At the earlier rate only about 3 would have, so this agrees with the
  fix but does not prove it. The 15,151 receipts are the same on all three replicas of each site and in its mirror.
- No node logged an error, exited by itself or halted, and no canary is on a node's disk or in its log.

This run had no destroyed machine, slow disk, lossy link or recorded quorum loss. Its inputs were JSON Lines, so it did not
run the Arrow reader, which had also changed.

### Three simulator failures

**Seed 208406, fixed.** It came from 12,000 further seeds, 200,000 to 211,999, at `9ccbae3`. After a flipped bit in SQLite's
index, `WHERE key = ?` returned another key's row. The row's checksum was valid, and its repeated key was compared only with
the row's own key, never with the requested one. The gate answered a retry with another release, which the releaser
rejected. Version 0.1.0 has the same code. A table now makes that comparison, and a test flips every bit of an index page.

**Seed 121400, since settled ([verdicts](verdicts.md)).** The witnesses cosigned size 11, and a one-way partition dropped their replies for 6.7 s. A new
leader's requests, sent 0.4 s before it healed, then waited for their 5 s timeout. The auditor saw a gate with a quorum
that was 10 s behind reachable witnesses, and reported `withheld`. That is the rule in `docs/auditing.md`, whose code has
not changed since 0.1.0, but it accuses an honest gate. A wrong guess: that the witnesses were down and had come back
before the auditor's last read. Reading them throughout the wait changed nothing, because the auditor reached them all the
time, and was reverted. Faster retries in the gate would pass this seed, and fail on a longer partition. A real fix lets
a gate that admits to the committed entries count as lagging for 300 s, as one that claims to have no quorum does. That
relaxes a documented check, so it was not made as part of this check.

**`restore` seed 104013, too strict a test ([verdicts](verdicts.md)).** Two witnesses held a checkpoint of size 6 that the site
lost in a restore, and one of them was then restored too. The site signed another tree of size 6. The other
witness logged the conflict, correctly, and any error log fails a seed. With that one message filtered, the gate halts,
the owner starts a successor, and every other check passes. The test is unchanged.

### Not covered

As before: wrong clocks, period changes, exhausted budgets, old disks, key changes, five replicas, recovery beyond the
bound, dishonest parties and the noise distribution. Gates reach the outside through proxies on the client machines, so
a partition among the six machines does not cut that path; those that isolate one machine from all others do. No metric
shows the election backoff, so the record does not prove that it ran. No client got `logged` after `delivered` for one
release, so that documented case did not occur. The inputs were JSON Lines, so the other readers did not run.
