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

## The check with disks, clocks, owners and stalls

**What the checker lacked.** The promises were listed again from the design and the documents, and compared with `tests.history`. P1 to
P6 had checks. These had none: that no step waits out a timeout while a healthy alternative exists, that nothing is admitted during a
stop, and that `releaser serve` releases every complete day. The load also lacked most of what "Not covered" lists above.

**Method.** 144 sites on six machines, and 17 parts of `tests.load` on six more, for 415 s. `tests.load faults` ran on each of the six,
and drew 260 faults, each on an eighth of one machine's nodes for 1 to 9 s. Only one fixed member of each group got old, empty or foreign
disks, and the model log lost all three twice. A foreign disk had to be refused. Every 11 s a fault hit a whole machine: 7 s of a
partition, a pause, 50 disk operations a second, 15% loss with 200 ms of delay or a clock a day ahead, or 3 s without power. Those were
added to the history as `NodeFault` events, with 3 s for the restart. The limit for a stall, 5 s, was fixed before the first run: it is the
shortest request timeout.

| | `8ef6eb0` | After the fixes, `9ac5fdf` |
| --- | --- | --- |
| Faults of machines, and of nodes | 34 and 237 | 34 and 231 |
| Losses of the model log | 2 | 2 |
| Releases, all delivered | 166,136 | 165,930 |
| Release calls; boundary requests; audits; merge calls | 22,251; 118,877; 3,531; 25 | 21,563; 131,590; 3,451; 25 |
| Release calls with healthy quorums throughout, of which with a faulty member | 15,182 and 9,236 | 13,677 and 8,606 |
| Violations other than stalls | 0 | 0 |
| Stalls of releases, and of audits | 45 and 4 | 2 and 0 |
| Wait with healthy quorums: p99 and maximum | 2.10 s and 12.1 s | 1.85 s and 6.3 s |
| Audits that were incomplete with healthy quorums | 87 | 114 |

In both, `model verify` recomputed every version, no node logged an error other than its refusal of a foreign disk, and no canary is on a
node's disk or in its log. Every refusal named a spent budget, a stop or a pause.

### Findings on real processes

1. **A backup from before the loss of all disks stopped the healthy replicas.** A rehearsal on one machine gave one replica of the model
   log such a backup. Its term was higher, so it won the election, and the others exited with `log-matching`. An unverified replica now
   leaves the election to a verified majority. The injector discards those backups, as the runbook now says. A wrong guess: that reused
   terms could hide the difference. Entries are chained by digest, so they cannot.
2. **A leader that only its client could not reach stayed the leader** (28 releases, for the whole fault). It answered its followers, and
   with no work it never tried the outside. A follower whose long poll expires now tells the leader, which hands over if it has seen no
   request from that role. Forwarding the request was rejected, because totals would then pass between replicas.
3. **One dead connection and one hung witness cost a 5 s timeout** (17 releases). A new leader's idle connection had died with an earlier
   restart of a witness, and the failed request was repeated only after the hung one had ended. `RequestSet` now repeats it meanwhile.
4. **A resident auditor's audit was incomplete after witnesses lost power.** Its idle connections were dead, and it asked only once. It
   now repeats a request that fails at once. This fix came after the second run, and only the simulator tests it.

**An error of the record.** The checker first reported 51 and 12 stalls. Ten of the twelve were at five sites whose second replica was also
down, as its log shows: a power loss had ended the injector during a long fault, so only the planned end was recorded. The injector now
records that end when it restarts. Both histories were completed in the same way, up to the injector's restart, and checked again.

**Open.** In the two remaining stalls, a delivery waited 5 s for a cut-off shard replica while the others answered probes. In the one that was
traced, the shard had lost its majority until 4 s earlier. A failed call empties the hedge budget, and an unbudgeted hedge waits ten times
as long ([hedged-requests](hedged-requests.md)). Also, an auditor sends no long polls, so one that cannot reach the leader still waits.

### Seeds

Each round ran 100,000 new seeds of each of the five simulators, on eighty 8-core machines, in about 7 minutes.

| Commit | First seed | Failed |
| --- | --- | --- |
| `8ef6eb0` | 1,000,000 | 50 `restore`, 5 `system`, 1 `shard` |
| `372d5d4` | 2,000,000 | 1 `system`, 1 `node` |
| `65c3a05` | 3,000,000 | 2 `restore` |

- **37 `restore` seeds: `gate recover` never finished.** A gate was restored to before two successors, and its witnesses were emptied. It
  asked the mirror only for the next generation, which had delivered nothing, so it never halted. It now reads the first page of later ones.
- **13 `restore` seeds: a new leader exited** when it met a damaged table while loading the stored proof of a halt. It now rebuilds.
- **`system` 2015701 and `node` 2092743: no leader after healing.** With five replicas and no verified majority, a vote must be unanimous. A
  member that had granted the best candidate's pre-vote stood again when a third member asked, and split the vote for up to seven terms,
  while the timeout doubled. It now waits for one stagger. A wrong guess: the deferral of finding 1, whose count was 0.
- **5 `system` seeds, a wrong check.** A withdrawal that repeats the previous entry's time, and whose first checkpoint has disagreeing replica
  clocks, ends at the next agreed time ([stop](stop.md)). After the test's jump of a week, that covered the final window. The check now
  verifies both conditions in the log, and only then requires the release one period later. The protocol states the rule.
- **`shard` 1047134, a wrong check.** The scrubber found a flipped bit 0.2 ms before the replicas were compared, and the repair took 2 ms.
  The replicas must now agree at the same deadline or one second before it. A wrong guess: that the test's own read had found the damage.
- **`restore` 3031248.** After a restore of the whole site, the only copy of a Raft entry is damaged, and no leader is elected.
  [raft-storage.md](raft-storage.md) has the fix.
- **`restore` 3095167.** The leader tasks restarted within one term, and a recovery then asked the ended run's publisher for a round, for ever.
  Waits and publishers are now bound to a run of those tasks, not to the term. Binding only the waits did not fix the seed.

### Still not covered on separate machines

Five replicas, period changes, the rotation of an auditor's key or of witnesses, a gate's recovery beyond the bound, dishonest parties and
the noise distribution. No machine was destroyed in these two runs. Merges are not checked for stalls.

## The check of 0.3.0, with paths, moves and restores

**New promises.** The documents now also promise the following. Each got a fault or a workload, and the last three a new check.

| Promise | In the run |
| --- | --- |
| A broken path is routed around | One replica loses its clients while the same or another one loses the vendor. Only the first counts as faulty |
| A forgotten connection is replaced | For 18 s, a machine drops the packets of its nodes' established connections. No node counts as faulty |
| An overloaded server costs only time | 800 clients repeat a probe on new TLS connections to one of the vendor's nodes, which counts as faulty. Every 30 s, each API site also makes 8 calls at once |
| Nodes and sites can move | A replica moves without its data. An owner accepts another shard and witness group |
| A site's own witness cosigns everything | The checker requires its signature, and treats it as a group of one |
| A withdrawal survives a restore | All three replicas get a backup from before it, and the owner runs `gate recover` |
| A day that changes is read again | A part of 500 units is replaced by one of 3,000 around the start of reading. Each count must be within 7 sigma of 3,000 |
| With healthy quorums, an audit is proven | An incomplete audit that overlaps no outage is now a violation. The last check only counted them |

**Method.** 156 sites ran for 540 s, with the vendor on four machines of its own. Both runs had the same 25 faults of machines, each 7 s long or
3 s without power, and different random schedules for the rest. One power loss took all gates, and one the whole vendor. The limit stayed at 5 s.
A pair of broken paths counts as one fault, and so do the 12 simultaneous moves. A moved site counts both its old and its new groups as needed
throughout, which can excuse a stall.

| | `8a2ea23` | `cb4de7e` |
| --- | --- | --- |
| Faults | 308 | 307 |
| Releases, all delivered | 189,070 | 189,313 |
| Release calls; boundary requests; audits; merge calls | 46,265; 120,650; 5,292; 33 | 46,264; 115,144; 5,333; 33 |
| Times that a day's totals were dropped after a change, for 372 changed days | 252 | 250 |
| Violations other than stalls | 0 | 0 |
| Stalls of release calls, and of audits | 8 and 3 | 0 and 2 |
| Audits that were incomplete with healthy quorums | 9 | 1 |
| Wait with healthy quorums: p99 and maximum | 1.59 s and 6.15 s | 1.53 s and 5.31 s |

In both, `model verify` recomputed all 25 versions, no node logged an error, and no canary is on a node's disk or in its log.

**Every failure combined forgotten connections with a second fault.**

- The 8 release calls were at four sites. At each, the proxy saw some witnesses reply at once, and the round completed only after it was repeated
  5.0 s later, which is the call's timeout. `cb4de7e` stops an attempt at an answered target from holding back a call. That fixes 15 stalled
  seeds of the `paths` simulator, and fits these records, but they were not replayed.
- **Open.** In the incomplete audits, one witness was down and the auditor got no reply from a live one whose connection was forgotten. The cause
  was not traced. A guess from the code: the timeout for a report and the delay before a repeat to a live server are both 3 s.
- **Open.** With forgotten connections alone, an audit took 1.1 to 2.2 s in 30 trials on one machine. In the slowest, two steps each waited 0.5 s
  for the same witness without asking it on a new connection, and a third did so for a replica's journal. A rehearsal on an oversubscribed
  machine had one such audit of 5.4 s.

**Not covered.** The schedule kills a shard before the restore, to force successor logs. That worked in both rehearsals on one machine, which had
two successors each, but all gates were refilled here. At the site that was inspected, the withdrawal refused every new release in those seconds.
The load is paced to use its keys in 80% of the run, so the last faults mostly met retries. `node move` ran on each machine's copy of the site,
so neither `node retire` nor a copy of `data/` was tested. The object store was a mock. `docs/guarantees.md` lists the rest.

## The check after heartbeats and the new call schedule

**Review of the tests since 57484aa.** No limit was raised, and no mutation was removed.

| Change | Verdict |
| --- | --- |
| The recording proxy buffered deferred responses | A loss of coverage: no gate behind it saw a heartbeat. It now passes them on for two replicas of three, and the checker counts them |
| Raft's mutation scripts start elections without a pre-vote | Stricter, because safety can no longer rest on the pre-vote. One script no longer replays a transfer request, which now starts no election by itself |
| Three pinned seeds became scripts | The election script fails when the deferral is removed. The other two were only read |
| The `paths` simulator | Stricter: at most 15 s in place of 60 s, and a proven audit. That audit's 5 s start when the release ends |
| The `shard` simulator accepts a stale answer to a delivery that overlaps a whole restore | That is the rule of `shard/quorum.py`. Reads are checked as before, and every mutation is still caught |

**New in the run.** Three of the vendor's nodes are retired, refuse to start, and move with their data behind a forwarded address. Each restored
site releases a key that is not withdrawn while one shard is down, which forces successors. Keys are rationed by the clock, so they last until the end.
A machine's fault counts for a moved node at both its old and its new machine. Both runs had development versions between 0.3.0 and 0.4.0, 104 sites, 420 s, the same 25 faults of machines, and the limit of 5 s.

| | The first run | The second run |
| --- | --- | --- |
| Faults | 238 | 236 |
| Releases; successor logs | 119,515; 6 | 119,749; 6 |
| Release calls; boundary requests; audits; merge calls | 27,986; 73,471; 2,592; 22 | 26,833; 74,315; 2,790; 25 |
| Boundary requests that got heartbeats | 897 | 936 |
| Failures that the checker counted | 209, all from a failed move | 15 incomplete audits, all at the start |
| Failures after the record was amended as below | 1 audit that waited for 5.4 s | 0 |
| Wait with healthy quorums after that: p99 and maximum | 1.22 s and 5.36 s | 1.08 s and 4.31 s |
| Versions that `model verify` recomputed | Not run | All 18 |

No canary is on a node's disk. The power losses dropped most of the nodes' logs; the rest hold no error but the refusals of foreign disks and retired copies.

**A defect of the product: a replica that was cut off between two pages of its journal held an audit for 5 s.** Only the first page had the rule for
stragglers. A forgotten connection to another replica had widened the gap between the pages. The second run's auditor reads the journals in rounds.
`test_audit_steps.py` injects a fault at each request of an audit; before the fix, only the last of 22 stalled.

**A defect of the injector spoiled the first run.** Its Python was built without `sem_clockwait`, so a clock jump of one day fired every `threading.Timer`
on that machine. The remaining faults there ran at once, and a move timed out before its source was retired. The model log then lacked a member, and
had no quorum after another's fault, so the final merge and all lineage reads failed. P4 was not checked. For the stall check, the sites' groups were
rebuilt from the proxies' records, and the early faults got their actual times. The injector now uses `time.sleep`.

**A mistake of the set-up failed the second.** The nodes were launched at the start time of the load, not before it. Each gate first reached the vendor after
2.1 to 5.8 s, and later than 3.1 s only if it had a replica on the last machine to start. Fifteen audits of that time correctly found no witnessed entry.
The start was then added as a reboot of all nodes that ends at 3 s, the time that a restart gets after a power loss. That value was chosen after the
result was known, and the run was not repeated. All six waits above 3 s that remain overlap the gates' link with 15% loss and 200 ms of delay.

Neither run had the last check's failure, a witness that was down beside one whose connections were forgotten.
