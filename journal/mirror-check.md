# The mirror is evidence of a rollback, for gates and for the model log

## A restored gate sent a second noised copy

**Problem.** Deliver a window, stop the shard, restore the gate and its witnesses, start everything and retry. The gate read the
mirror's head, 84 entries against its own 44, and went on. Its one comparison ran only while it had undelivered entries, and its next
delivery assumed that the mirror ended at its own last receipt. The shard refused that delivery, but the payloads had crossed.

**Choice.** Every head and every reply to a delivery is compared with the log. Whether to *send* and whether to *halt* are separate
questions: any head that is not a prefix stops deliveries, and only one that the log's keys signed halts it. Otherwise a shard could
stop a site's logging, or trick its owner into forfeiting a period.

**Rejected: wait for the mirror before admitting anything.** It would prevent the fork itself, but a site could then not log while the
vendor is down. So a log can still diverge, inside the site, and the recovery starts a successor.

**What the first design missed.**

| Case | Change |
| --- | --- |
| After the successor started, an emptied shard was refilled with the *diverged* branch | An ended generation resends only up to its last receipt. So a successor first waits for the witnessed entries of the backup to leave |
| The mirror's head is signed by keys from a roster that the backup predates | The gate searches the mirror's leaves for owner-signed rosters |
| The restored log names a revoked replica key whose file still exists, so the shard refuses every read | The next read uses another key of that replica |
| The backup equals its own generation's mirror, and the mirror also has a successor | See below |
| The restored log replaced its keys before it reached the mirror, whose head then counts as signed by revoked keys | `gate recover`, and only it, accepts any roster's keys with a witness quorum |

For the lost successor, each new leader first asked for the head of the next generation. The history checker refused that request as
outside the closed schema, in five fault tests, and it cost each failover a round trip. Now the shard refuses the ordinary request when it
knows a later generation, and only then does the gate ask. That also stops a gate of version 0.1.0. A shard of that version does not
refuse, so behind one, only the witnesses expose a lost successor.

**Standard witnesses** answer a stale checkpoint with an unsigned size. That was treated as no answer, so a rollback read as "no witness
quorum". One witness may lie, so two such claims halt the log.

**Evidence.** The restore simulator ends each seed with this scenario. With `--mutation any-mirror-is-a-prefix` it finds the second payload.

## The model log had no second copy

**Problem.** With its disks lost and a backup one merge old, the witnesses held a version that nobody could produce again.

| Option | Why not |
| --- | --- |
| Mirror it after witnessing, like a site | A crash between the two leaves the same hole, and filling it needs successor model logs, which released auditors do not follow |
| Name the shard in `node.toml` | Three files to edit, and a replica without the key would silently skip the mirror |
| A new Raft record that names the shard | It stops a replica of version 0.1.0, and is lost with the disks |
| **Mirror first, with the shard named in the enrolment** | Chosen. Released readers already accept a roster that changes the mirror, and the witnesses keep that roster for an emptied log |

The cost: no version or roster change can be logged while the first shard is down. The leader reads the mirror's head before it admits
anything, so that such an outage leaves no committed, unwitnessed version behind, and so that a version which only the mirror holds is
not replaced by another.

A site's deliveries end at stored witnessed checkpoints. A refilled model log has none of those, so its next refill of a shard would have
been one delivery of the whole log. Its replicas instead sign each page's prefix afresh, with their current keys.

The shard does not decode versions. It checks digests, rosters and the replicas' signatures, so a new merge algorithm needs no shard upgrade.
