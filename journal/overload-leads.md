# Leads on overload and timing, tried on real processes

An independent tester (a model) tried each lead in a private network namespace. All runs shared six cores of a busy machine, and each ran once, so the times
show only that a wait ends. A wait counted as a bug if it did not end, or broke a documented bound.

## Load

| Lead | Method | Outcome |
| --- | --- | --- |
| Four witnesses on one core | `vendor_load night --one-plan --sites 4250 --witness-cores 1 --clients 5` | [Fixed earlier](bugs/saturated_witnesses_never_drain.md). All finished, in nights of 42 and 31 s |
| An idle run collapsed | `idle_fleet --sites 4250 --rounds 3 --seconds 60` | No collapse: 1.56, 1.54 and 1.57 requests a minute for each site. Auditors reported 4,252 proven verdicts, and two incomplete ones, which were not traced |
| One busy replica | `vendor_load deliveries --sites 2500 --releases 40 --slow-replica-share 0.35` | All finished, in 11.2 and 5.8 s |
| Crawling paths | 2,000 new `paths` seeds, in virtual time only | None failed. 24 of 4,000 releases took 5 to 10 s, and none longer |
| A stall after all links dropped | The fault matrix on emulated hosts, 80 ms, 24 sites, six turns of `all-connections-dropped` | The slowest release took 3.3 s, with no election or violation. The original stall had 340 sites |
| Handshakes starve large requests | `vendor_load deliveries --shard-cores 1`: 3,000 sites with 120 releases, and 1,500 with 320. `backlog_drain --sites 3000` | All finished, in 36, 57 and 15 s. The first two opened 1.1 and 3.3 connections for each site |
| Replies for clients that have gone | 340 scripted sites pull 30 MiB with the product's client | [A collapse, fixed](bugs/concurrent_pulls_never_finish.md) |
| Distinct downloads evict one another | 15 versions of 30 MiB, each read by a site and by the operator | All finished in 46 s at 100 Mbit/s for each replica. At 20 Mbit/s, [a collapse, fixed](bugs/concurrent_pulls_never_finish.md) |
| A shard rebuilds a record in one step | One delivery of 4,000 budgets, then the derived database is deleted | Ready after 8.9 s on one replica, and 12.4 s on all three. The next releases took 0.4 and 0.7 s |

## Raft

`tc` limited each direction of each peer port, and `delay_link` delayed their packets. A run had five releases, an audit and the owner's commands, then two killed leaders and a reboot of the affected replicas.

| Lead | Five releases, s | Outcome |
| --- | --- | --- |
| 512 KiB at 8 Mbit/s | 1.6-2.1 | No election |
| The same at 1 Mbit/s | Over 60; now 8-24 | [A collapse, fixed](bugs/forwarded_copies_block_slow_links.md) |
| The same between shard replicas | 4.7-11.4 | No stall |
| 150 ms each way in every group | 2.4-2.5 | No stall or election. A release after a killed leader took up to 7.3 s and three terms |
| 400 ms each way | 5.3-5.6 | The same, with 19 s and four terms |
| Five replicas, 512 KiB, 8 Mbit/s and 150 ms | 2.9-7.5 | One election |
| Syncs of 9 and 70 s | | [No delivery and no election, fixed](bugs/slow_syncs_prevent_delivery.md) |

## Large versions

The operator's client submitted merges of synthetic sites beside one real site, whose audits were proven and whose pulls succeeded in every run.
No shard had those sites' releases, so `model verify` checked a following `model revert`, which lists the same sites. `model recover` refilled three empty disks.

| Version | Witnessed after, s | Elections | Verify, s | Recover, s |
| --- | --- | --- | --- | --- |
| 34,000 sites and a model of 31 MiB: 47 MiB | 6.3 | 0 | 3.8 | 11 |
| 65,536 sites and exclusions: 59.99 MiB | 10, 16 | 2, 3 | 3.5, 5.3 | 35; 20 after [a fix](bugs/refill_deposes_model_log_leader.md) |
| The same, with every process on one core | 21 | 3 | 4.2 | 21 |
| 34,000 sites, 59.99 MiB, and 25 Mbit/s between the replicas of the model log and of the shard | 93, in a second call | 0 | 10 | 60 |

## What remains

Three cases ended, but had elections without a faulty leader: the version of 65,536 sites, the slowest release at 1 Mbit/s, and one release of five replicas on slow, long links.
The second is [fixed, and the others have expected failures](bugs/slow_transfer_deposes_leader.md).
A follower still validates a version on its event loop. One of 340 concurrent pulls made a client process log uvloop's "the handler is closed", and every pull finished.
