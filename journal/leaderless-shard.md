# Shards without a leader

**The problem.** A shard was a Raft group. Its leader was one queue for every site, and one machine could stall the whole fleet while
the other two were healthy: with 340 sites, the p99 was 35 s while sites could not reach the leader, 10.2 s with its link at 10 Mbit/s,
and 2.9 s with its syncs at 0.4 s. Raft saw nothing wrong in any of these. A mirror needs no consensus, because the site has already
ordered and proved its log. It needs durability.

## The protocol, and what it replaced on the way

**One operation instead of two.** The first sketch had a write (push, count a majority) and a read (take the longest of a majority,
then write it back), as in ABD. Both reduce to: *find a state that a majority holds exactly, each at some moment after the call began.*
A symmetric exchange gets there, in which each side sends what the other lacks. A delivery is the same call with one record attached,
so it costs one round trip and is also a read. That settles a revoked key at a stale replica and a withdrawal that a merge must see with
no rule of their own. Equality could be chased by concurrent writes to one site, but a gate sends one delivery at a time.

**The unit is a site, not a generation.** A successor log carries a newer roster, and an answer about the old generation must rest on it.

**The coordinator does not wait for its own disk.** It applies the record in memory, sends it, and counts whichever majority syncs
first. So a replica with slow syncs still serves at full speed, which helps 0.1.0 gates too, since they stay with one replica.

**An answer from a lost disk.** Three rules were tried on paper.

| Rule | Result |
| --- | --- |
| The coordinator stores first, and a restarted replica catches up from all peers | Safe only if the coordinator counts itself. Otherwise: B answers, loses its disk and lists C; C stores; A signs and crashes before its write; B lists A. |
| The same, with a sync of every peer before the listing | Safe with three members. With five, the coordinator can be the second lost disk. |
| **Every peer first stops counting the old incarnation; only then are heads listed** | Each majority with the old incarnation is complete before the listing starts. Kept. |

Random schedules caught neither of the two mutations of that last rule, so both have a scripted schedule.

**"Unless all members answer" was dropped.** If all members answer, the catch-up finishes, site by site.

**A conflicting branch.** Stopping the site on any conflict was the simplest rule. But the likely case is a branch that reached one
replica and got no receipt, before the site was restored together with its witnesses. The site would then stop for good, long after it
had gone on. So a replica drops its branch once a verified majority holds another, and keeps its checkpoint as evidence. Only a conflict
that no majority decides stops the site: a replica that is catching up cannot know which of two branches had the receipt.

**Two times for one size.** Two replicas that each take a hedged delivery stamp it with their own clocks. One time for all would be
consensus again, and a time derived from the checkpoint would misdate a delivery that waited six nights. Both receipts are true, the gate
commits the first, and audits use the gate's. Released gates and auditors already ignore a second receipt for a size.

**Damage.** Records differ between replicas, so none can be overwritten with a peer's copy, as Raft's are. A replay skips the damaged
record, the replica counts as having lost data, and the usual catch-up fetches the leaves again. It costs a replay of the log. The same
site damaged on every replica is cut to its longest intact prefix, and its gate refills it.

**No retry timers inside an operation.** Timed re-offers multiplied pages on a slow link. Links are TCP, so a frame is lost only with
its connection; the operation then fails, and the client's hedge is the retry.

**Migration.** The Raft log file is kept as the replica's own log. Quorums of the old and the new protocol intersect on disks, so the
marker carries over, and a rolling upgrade is safe. The two protocols do not talk to each other.

## Found by the simulator

- A hedged duplicate could be answered with the state from before its twin, and the gate would have backed off for nothing (2 of the
  first 600 seeds). The delivery now confirms again if the majority's mirror is still at its start.

## Against the smaller alternative

`benchmarks/alternatives/forwarding_shard.patch` keeps Raft and adds 115 lines, against 2,600 with tests for the leaderless shard. A follower
passes a site's signed request to the leader unopened, and repeats it if the leader changes. It also probes the leader every 50 ms, behind the
leader's link, event loop and disk. If both followers wait 0.25 s for a probe, they ignore that leader and elect another.

Both designs had the same hedging client, and neither had the later changes to gates, witnesses and auditors. The method is in
[fault-matrix.md](fault-matrix.md): 340 sites, 80 ms, and four nights for each row, two with the fault 1 s before and two at the peak. It was
aimed at the shard's leader where there is one, and removed after 10 s. The three Raft columns took turns on one set of machines, and the
leaderless shard ran on another of the same type. A cell has the p99 of the median night and of the worst, then the worst maximum, in seconds.
Every value was checked, and no history had a violation.

| Row | 0.1.0 | Forwarding, first version | Forwarding, as in the patch | Leaderless, `007f554` |
| --- | --- | --- | --- | --- |
| No fault, 22 nights | 0.88, 1.24; 1.57 | 1.16, 1.46; 1.60 | 1.29, 1.87; 1.89 | 1.16, 1.33; 1.68 |
| Of those, nights with an election | 0 | 2 | 3 | 0 |
| Sites cannot reach a shard machine | Until it heals | 1.44, 1.74; 7.15 | 1.62, 2.14; 2.28 | **1.42, 1.47; 1.72** |
| Its link is capped at 10 Mbit/s | Three nights unfinished | 4.59, 9.12; 10.2 | 1.98, 2.13; 2.33 | **1.40, 1.45; 1.56** |
| Its syncs take 0.4 s | 2.00, 2.27; 2.28 | 1.87, 2.16; 2.28 | 1.55, 1.79; 1.79 | **1.42, 1.48; 1.53** |
| A machine with a witness and a follower is cut off | 1.08, 1.20; 1.26 | 4.05, 9.23; 10.5 | 1.48, 1.62; 1.72 | 1.44, 1.56; 1.61 |
| A gate machine and a shard machine are cut off | 6.13, 7.02; 7.03 | 2.38, 7.68; 8.70 | 2.05, 2.46; 2.48 | **1.85, 2.39; 2.40** |

**The first version's stalls were not those of the handover,** whose log lines came promptly. The suspected cause was the hedge budget: every
replica leads to one queue, so a hedge rarely wins and is not refunded, and a gate without tokens waits ten times as long. The patch removes that
factor, and lets a follower abandon its leader repeatedly. The stalls went, and the fault-free night got slower. The leaderless shard had stalls of
the same size, 4-10 s, at `e41305e`, before winning hedges were refunded.

**Forwarding gets most of the gain for a twentieth of the code,** so the choice was closer than expected. The leaderless shard stays, because it
is faster in every row, most of all on the worst night, and because it needs no threshold. A probe cannot tell a slow leader from a busy one: 0.25 s
already replaced a healthy leader in three of 22 fault-free nights, and the replica with slow syncs caused further elections on the night after the
fault arrived (p99 2.49 s). A longer timeout would add itself to every fault.

Both are 0.3 s slower than 0.1.0 without a fault. Most of that predates them; see [fault-matrix.md](fault-matrix.md).
