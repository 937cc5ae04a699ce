# Exclusion on a shard

A replica that has rebooted caught up from every other member. So with one replica dead, the next reboot stopped the shard, and the fleet with it.
Raft orders an exclusion in its log. A shard has no log and no leader, and may have three or five replicas. `shard/membership.py` has the rules.

## Options

| Option | Result |
| --- | --- |
| A pair record with a random ID, as modelled for three replicas | The starting point. It covers no five, and stalls if one survivor is restored or emptied |
| A membership record as an ordinary key, where the highest wins | Rejected: two proposers can each get a majority in turn, so a stale change can replace an active one. Preventing that is Paxos |
| Direct changes from one view to the next, as in joint consensus | Rejected: a replica would hold two views, and a power cut between them needs a further rule |
| A file beside the log | Rejected: the marker would not cover it, so a restore without a reboot would keep a replica verified with an old view |
| Views with an epoch, in the replica's own log, where every change passes through "open" | Chosen |

The epoch adds one case to the modelled rule. A member whose epoch is below that of a complete view has visibly lost its disk, so the others' records are current.
A pair therefore also resumes when one survivor returns with an empty disk. In exchange, every catch-up must raise the replica's epoch above all that it sees.

Each decision uses states that all members had at one instant. A replica polls again after any change, and uses only replies that repeat the earlier ones.

## What the models omitted

| Subject | Finding |
| --- | --- |
| Reads | They use the same round as writes, so one check covers both: neither side of an exchange excludes the other |
| A returning member of five | It must become verified while another is still dead, so it catches up from a view that excludes it. The dead member may only be paused, and hold its earlier answer. A round therefore ends when any epoch changes |
| Conflicting branches | Members cannot copy such a site from each other, and one site must not prevent an exclusion. The record lists those keys, and their catch-up needs every member |
| Payload files and the store's manifests | A record becomes complete only after the files that fit have been copied. A refill asks the included members. A proof of loss still needs every member, because an excluded one may have the last copy |
| Erasures, rosters and proposals | They are keys like any other. The time of the last possible loss is not, so it is copied too |
| Revoked operators | That check needs a majority, which `node exclude` lacks. The command and the status use the replica's own copy |
| A member on 0.6.0 | A restart forgets what a dead member runs. An empty file records that all can exclude, and 0.6.0 ignores it |

## A limit of `node exclude`

Members A and B are a pair, B dies, C returns, and the command excludes B. B's disk still proves the pair. If A is later restored to that time, and B returns while C is unreachable, the two see exactly a reboot.
So until B has rejoined, its disk counts as a restored one. No rule can tell these cases apart, so it is [an open bug](bugs/forced_exclusion_revives_pair.md).

## A replica that returns

A receipt needed every earlier file of the site on a majority. In the simulator, with seven missed files that take 3 s each to copy and another replica dead, a new file's receipt took 18.6 s.
Replicas now exchange the largest size that a majority has reached, and need only one holder of the files below it. That receipt takes 0.02 s.
The size is kept in memory, because forgetting it costs only the wait. Taking it from the gate's receipt would have changed the sites' protocol.

## Evidence

The simulator `shard-exclusion` runs the shard's five schedules with an exclusion timeout of 0.2 s. It takes a backup at each record, restores old and empty disks, and runs the command.
Seeds 0 to 3,499 passed, with 17,970 complete records and 887 forced exclusions.

Each of 15 rules has a mutation. Fourteen lose a receipted leaf or file in a scripted schedule, and one stalls random seeds.
A short random search caught only 4 of the 15, because the background repair closes most gaps within two seconds. The scripts are therefore the stronger evidence.
A catch-up's listings must be [of simultaneous incarnations](bugs/shard_catch_up_misses_moved_state.md) too.

On a local cluster of two sites under load with payload files, one replica was dead and the others lost power nine times, in turn and together. They were ready 0.39 to 0.55 s after their start,
and a new release had its receipt after 0.60 to 0.88 s. The nodes were forked from a process that had imported the program, and the machine was busy.

## Wrong guesses

- `omit_defaults` does not shorten an `array_like` struct, so two new fields of `Answer` would have made 0.6.0 drop every frame. No simulator runs 0.6.0; a test of the encoding found it.
- Refusing a view whose disks are all known to be restored caused a deadlock: nobody ended that view, and a catch-up from all members waited for its end.
- The metric first showed an exclusion from its first record. An administrator who rebooted at that moment would have stalled the shard.
