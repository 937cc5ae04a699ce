# The memory of a watching auditor

## Problem

A soak of 110,000 releases showed `audit --watch` growing with no plateau. `benchmarks/watch_memory.py` confirmed it: 126 MiB at 100,000
releases, 414 MiB at 500,000 and 746 MiB at a million, in 249 s. Time grew quadratically too. The causes:

- The copy held every decoded entry and two hashes for each, and each poll cloned those lists.
- Each change built a report with a row for every release, only to count them.
- Every receipt stayed in memory, and each cross-check verified every usage record again.
- Each snapshot of the ledger held a year of released keys, and each snapshot of the model log every model digest.

## Options

| Option | Result |
| --- | --- |
| Pack entries into arrays | Not built: about 100 bytes for each entry is still linear |
| Spill to a temporary file | Not built: a second copy of the state directory, which may land on tmpfs |
| Evict tiles of 1,024 entries, and read them again from the state directory | Chosen: 64 MiB at 200,000 releases and 63 MiB at a million, in 54 s |

The log is a Merkle tree, so a tile's root, which stays in memory, authenticates a tile that is read again. Damage on disk therefore gives
a storage error, never an accusation. Evicted receipts have their signatures verified again. The resident roots cost 0.15 MB for each
million entries. Those runs delivered 250 nights at a time; with 25, memory went from 49 to 51 MiB. The changes were timed together only,
once each, on a busy machine.

A single audit needs every row for its report, and would decode evicted tiles twice. So its cache holds five years, and only the watch has
a small one.

## What stays in memory

The watch keeps its newest 4,096 entries in memory, and other audits 81,920. Older ones are read again from the state directory when needed,
and checked against a hash that stays in memory. What still grows is each model version and policy change. `--html`, `--csv` and the final
report list every release, so they need memory in proportion while they are written.

A watch of version 0.2.0 used 49 MiB at 200,000 releases and 51 MiB at 1,000,000 (`python -m benchmarks.watch_memory`, with 1,000 deliveries and 142 versions,
on a 32-core machine).
