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
