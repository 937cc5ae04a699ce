# Removing a site, and auditing one without gates

**Problem.** A closed site still pulled every new model. A log that closed before format 3 could never erase its payloads. Once a site's gates were retired, each audit was incomplete.
The rejected options were reasoned about, not built.

## Where a removal is recorded

| Option | For | Against |
| --- | --- | --- |
| A file in the registry | No limit on the count | It binds no pull, and an old copy on the machine that merges undoes it |
| A setting that the operator stores at each service | No limit on the count | A stolen operator certificate could erase the whole fleet. It needs its own archive and recovery |
| An annotation in the model log's chain (chosen) | Owner-signed, witnessed and mirrored. Auditors and bundles already hold it, and 0.4.0 accepts it | Readers of 0.4.0 limit that chain to 1,024 links |

Removals stop at link 896, so that they can never prevent a revocation. A link has room for eight, which a fleet with more departures will need.
Every site reads the chain, so the annotation has a digest of the origin. Sites learn only how many have left.

A model-log replica that has a later version also has the link, so pulls need no confirmation from each replica. The leader refuses a version that uses a removed site, which restarts a merge that was in progress.

## At a shard

A removal becomes two more [erasure facts](erasure.md): the first declined index of each generation, and `erases_all`. Replication, stripping, compaction and statements needed no new path.
A lower index wins, so no shard may derive one from its mirror alone: after a restore, a refill or a move, that precedes merged releases.
A second annotation therefore has the lowest position that a shard may decline. It follows all that any shard held, the witnesses had cosigned and any version had read, and without it nothing is declined.

| Option | Against |
| --- | --- |
| A time | It depends on the operator's clock and on the site's |
| The position, always in a later link than the removal | It halves the number of removals |
| The position in the same link, and a higher one later if a merge overlapped (chosen) | It needs every shard's reply. Without one, the removal is logged first, and a repeat adds the position |

The position is masked with another digest of the origin, because the size of a log could identify its site. Readers of 0.5.0 ignore the annotation.

A shard has three sources: the command, each later merge, and `revocations.json`. The file alone would have relied on a manual copy.

A receipt carries `declined_start`, because the releaser talks only to its gate. The release stays `delivered`, with a warning: its bytes did leave, and `refused` means that nothing was charged.

## Without gates

Calling a closed site proven whenever its gate is silent would let a stopped gate clear a finding. So the auditor stores the gate's findings after the closure, and only another complete audit removes one.
Without a gate, a usage record beyond the verified log is lag and no violation, because the mirror and the model log are read at the same time.

## A retired former shard

Its `erasure-overdue` stays. The evidence is that it held payloads and never signed their removal, and a stopped shard's disks still have them. Dropping a silent shard would let a lost source improve a report.
The vendor could sign that it destroyed those disks, in one more annotation, but no command retires a shard yet.

## Measurements

On a loaded machine with two sites, the command took 0.8 s, and 1.1 s with `--erase`. An audit without gates took 15.7 s, nearly all of it waiting for them, against 0.5 s with them.
