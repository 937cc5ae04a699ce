# A backup is a tar archive that another process reads from the data directory

**Problem.** A backup needed a stopped node, and nothing could check it. A shard's is the only other copy of a departed site's releases.

| Option | Result |
| --- | --- |
| `tar` on a running node | It can pair a compacted log with the old index, and cannot tell an erased payload file from a lost one. |
| An endpoint that streams the state | Not built. A stopped node would need a second path, and the node's event loop would do the copy. |
| Another process reads open descriptors, and replays the log with the role's own state machine | Chosen. The replay says which files are needed, and shows that the log applies. |

The derived database is omitted: it can be rebuilt, and need not match a prefix of the copied log.

**Order.** The end of the log is fixed, the files that it needs are awaited, and then both are copied, [without erased files](bugs/backup_keeps_erased_payload.md). If one never arrives, the log
is read once more, because it may have been erased. Raft can replace a suffix in place, so the last entry is checked after the copy.

**The restart rule.** Within one boot, a backup of an idle node still matches its marker. The archive's first file makes the node delete the marker,
and without the last one the node refuses to start.

**Replacing a backup.** A daily job would overwrite the last copy with that of a replica that has just lost its disk. So a backup with fewer entries, a
missing file or a damaged record gets another name.

**Times.** `benchmarks/node_backup.py`, three runs on three cores of a busy machine, with a warm cache. `tar` includes a sync of its archive.

| Shard | Options | `tar` | `backup` | `verify-backup` | Restore of three replicas, once |
| --- | --- | --- | --- | --- | --- |
| 11 MiB | `--sites 2 --nights 5 --rank 8` | 0.02-0.03 s | 0.43-0.68 s | 0.64-0.67 s | 3.3 s |
| 1,796 MiB, mostly files | `--sites 17 --nights 100 --rank 8` | 2.3-2.8 s | 3.7-4.6 s | 1.8-1.9 s | 21.8 s |
| 77 MiB, all log | `--sites 40 --nights 100` | 0.13-0.20 s | 2.1-3.6 s | 2.1-2.7 s | 5.4 s |

In the large run, the highest sampled `VmHWM` of either command was 68 MiB. `ru_maxrss` was useless, because a child inherits its parent's.
A log of small payloads is read at about 35 MiB/s, because every entry is replayed.

**Wrong guess.** A replay of the archive was expected to find all damage. But a damaged last record is dropped like a torn one, so the manifest records it.
