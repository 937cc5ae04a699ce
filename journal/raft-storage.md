# Raft storage: identical logs, repaired in place

**Problem.** The log is never compacted, so restarts must not read it, and over years bits will flip on every replica.

| Option | Finding |
| --- | --- |
| One append-only file of votes and entries, under one hash chain | The simplest marker. But each replica's bytes differ, so the only repair is to cut the file at the damage. With one flipped bit on each of three replicas, each cuts its log in turn, and committed entries are lost although each was intact somewhere. Rejected on paper. |
| Hash-chained entries, byte-identical on all replicas; the vote in its own two-slot chain | A repair overwrites one entry with a peer's copy. The wire, the disk and the checksum use one encoding. The marker names two heads. |

**Choice.** The second. An index file holds a second copy of each entry's identity, and a slot is written only after
its entry is synced. A bad entry with a slot is damage, and one without is a torn tail. Log matching compares digests
rather than terms, so it also holds when lost disks make a term repeat.

The marker also records the highest index that the replica has applied. Without it, a verified replica that lost only
its database would serve the empty state, which is a rollback, and could not rebuild without a quorum.

`python -m benchmarks.raft_group catch-up`, with 1 KB records and an empty state machine; three rounds on a loaded
32-core AMD EPYC:

| Records | Empty replica to verified | Restart to verified | Memory after a restart |
| --- | --- | --- | --- |
| 2,048-2,816 | 0.21-0.23 s | 75-104 ms | 15-16 MiB |
| 382,464-454,656 | 8.1-10.3 s (43,000-56,000 a second) | 60-77 ms | 16 MiB |

**Wrong guess.** A batch read first returned the entries before a damaged one, and raised only if the first was damaged.
The check of a repaired entry's neighbours then missed them, and a test with 18 damaged entries timed out.
A batch now raises for any of its entries.

**An entry with no intact copy.** The first rule never gave up an entry that was known to be committed. With two replicas emptied and one
flipped bit in the third, the group then elected no leader, so it could neither halt nor run `gate recover`, although the mirror was complete.
The same happened when every replica was restored from one damaged backup. Now one rule covers committed and uncommitted entries: discard
once every other member has answered that it has no intact copy. A member that is down still blocks that. The entries after the damage
may be the last copy of a release that the mirror lacks, so the two log files are copied first. The group is then in the state of a restore beyond
the fault bound, which the rollback check already handles. Repairing the entry from the mirror was rejected: the mirror has leaves, not Raft records.

**Limits.** If an entry and its slot
are both damaged, or the last entry is damaged at a start, the replica discards its log from there, which counts as an
old disk. The scrub verifies 1 MiB every 10 s, so a pass over 1 GiB takes about three hours.
