# Large payloads are files beside the log

**Problem.** A payload inside its Raft record restarted from its first byte after a reset, delayed a small release by up to 27 s, caused elections,
and was downloaded by every auditor. A replay without payloads also dropped their releases, and so refunded their spend.

## Rules

| Rule | Code |
| --- | --- |
| One transfer moves all chunks, in requests of at most 1 MiB. It resumes after a failure, and its timeout restarts with each chunk | `transport/chunk_transfer.py` |
| Totals of over 128 KiB use it too. They stay in the leader's memory, under the random ID of one reading | `gate/totals_uploads.py` |
| The leader copies a file to a majority before it proposes the entry, on connections that carry no consensus | `signedlog/file_prefetch.py` |
| A follower appends an entry only once its files and their directory are synced | `raft/file_barrier.py` |
| A replica checks that its files exist when it starts, and hashes them in the background. It is unverified until a peer has replaced a bad one, or all have answered that they lack it | `raft/record_files.py`, `signedlog/file_repair.py` |
| The leader then asks the shards. If all have answered, or the owner has skipped them, and none has the file, it logs the loss. The release stays charged, and merges exclude it | `signedlog/file_search.py` |
| A recovery commits entries at once, and their files follow | `signedlog/mirror_copy.py` |
| A file is served only by a witnessed index, because any other may be a second draw of noise | `gate/reads.py` |
| A file that no record names is deleted, once the log is known to cover the witnesses' and the mirror's heads | `signedlog/orphan_files.py` |

[The protocol](../docs/protocol.md#payload-files) has the format.

## The entry lists its chunks' digests

A Merkle root would keep entries small, but each request would need a proof, and an audit could not compare journalled chunks with the entry alone.
The list takes 43 bytes for each chunk. With 128 KiB, the largest release has 1,024 chunks and an entry of 44 KB, below the limit of 65,535 bytes.
Chunks of 64 KiB would not fit. With 256 KiB, two requests in flight would be half of a 1 MiB adapter, and a reset would cost 1.5 copies.

A file's name is a digest of its whole description, so an entry with a false list cannot replace another entry's file.

## A follower appends an entry only with its files

| Option | Why not |
| --- | --- |
| Only copy the file to a majority before the commit | A later majority can lack it. A model of the restart rule lost data in 371 of 100,000 runs |
| Append at once, and acknowledge once the file arrives | A follower without the file can win the election, and then neither commit nor discard the entry while the old leader is down |
| Wait for the file inside the log's write | A vote would wait behind a transfer from a dead leader |

So the driver delays the request before the core sees it, and passes a heartbeat in its place. To the core that is a slow network, and Raft's proof is unchanged.
A member goes on without a file only when every other member has answered that it lacks it, as with a damaged entry.
Entries that a recovery copies from a shard have their own record type and never wait, because their files may no longer exist.

That alone would let a pause wait in the Raft log behind the transfer. So the leader first copies the file to a majority, outside the append lock, and then admits the release again.
In the simulator, a pause takes under 1 s during a copy of 22 s. The copy adds one round trip between replicas. Safety does not depend on it.

## Deletion

The derived index can lose a row, so a replica reads the Raft log itself before it deletes a file. It also keeps the files of rejected and discarded records.
A log that has lost entries for good deletes nothing, because a shard may still bring them back. Both leave a few files that are never served.

## The transfer

[chunk-transfer](chunk-transfer.md) has its window and its measurements.

Totals use the same transfer, into memory. The release request names them by the reading's random ID and their digest, so a poll or a retry of a known key sends no totals.

## What stayed

The payloads of logs in formats 1 and 2 are still [large Raft records](model-files.md#large-raft-records).

## Checks

The `files` simulator shrinks chunks to 12 bytes, so that the usual small plan has files. It also deletes files from every replica.
`restore-files` and `admin-files` run those simulators with the same chunks.

| [Rule](../docs/architecture.md#payload-files) | Planted defect | Check that fails |
| --- | --- | --- |
| 1 | `replay-needs-payload` | `spend-refunded` |
| 2 | `files-only-on-a-majority`, `directory-not-synced` | `entry-without-file` |
| 3 | `chunks-sent-before-entries` | `chunk-before-entry` |
| 4 | `loss-without-asking-shards` | `needless-loss` |
| 4 | `entries-wait-for-files` | `P7-undelivered` |
| 5 | `receipt-for-one-copy` | `receipt-without-file` |
| 5 | `merge-hides-unread-entries` | `P4-stale-merge` |
| 5 | `merge-skips-later-withdrawal`, under a scripted schedule | `merged-after-withdrawal` |
| 6 | `uncommitted-file-deleted` | `logged-file-deleted` |
| 6 | `totals-stored-in-a-file` | `totals-on-disk` |

Two checks had been relaxed without tracing their failures. With them restored, 33 of 200 seeds failed, from two defects:

- **A merge skipped releases with receipts, and said nothing.** Once a shard has lost a file, its receipted prefix ends before that file. A merge cannot tell this
  from an upload in progress, because shards store no receipts. It now merges the prefix, and lists the site under `deferred_sites`.
  Deferring the whole site was rejected: a site that is always uploading would never be merged, and could block `--exclude-site`.
- **`model verify` advised a retry for ever** if a payload was lost after its merge. It now reads the later entries, and exits with 2 if they log the loss.

`admin-files` seed 2391 found **a needless loss.** The gate asks only the shards that it left after a file's entry, and took a move whose own entry was lost
for one at index 0. Such a move now counts as the end of its generation.

Seed 31560 found a loss whose entry stayed in an ended generation, so that the shard waited for the file for ever. The successor now logs it again.

On real processes, a file that only a removed shard could have stopped all later receipts with no hint. The delay's reason now names `--skip-former-shard`.

## Programs of 0.4.0

`python -m tests.upgrade payload-files` runs each beside a log with files.

| Program | Before | Now |
| --- | --- | --- |
| Releaser | It would be charged, and then reject the entry | "Upgrade needed" before the charge. Storing its payloads inline would keep large Raft records in format 3 |
| Shard replica | Releases stayed `logged` with the reason "the body is not a valid MirrorRequest", which counted as every member's answer | The gate asks the others, and the reason names the upgrade. Files wait for every replica |
| Auditor | "Upgrade needed" at `activate-format` | The same |
| Operator | It defers the site with `payload-digest` | The same, with an upgrade step |
