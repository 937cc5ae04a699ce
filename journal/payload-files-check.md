# An independent check of payload files

A tester (a model) that wrote none of [the design](payload-files.md) checked it against P1 to P7 and the [rules for files](../docs/architecture.md#payload-files), on one loaded machine.

## Bugs

Each has a test that failed before its fix.

| Bug | How it was found | Fix |
| --- | --- | --- |
| Damage to the leader's new file, before a follower had copied it, committed a release that was charged and then logged as lost. Followers answered "complete" for a file that no member had | The load below logged four losses in one run, with one faulty disk | They answer "absent", and the leader draws the noise again. The first draw has no entry, so it is never served |
| `--skip-former-shard` lasted forever. After a move back to that shard and away again, a file was logged as lost while its only holder was down | Reading, then real processes | A skip records its epoch, and ends with a later roster that names the shard |
| If the only uploaded copy on a shard was deleted or truncated, its replica still reported it, so no gate sent it again. Receipts stopped until the scrub, which takes at least 1 s for each file of the shard | Reading, then a simulated shard | A replica looks again at the first file that a peer lacks |
| A receipt passed a lost file before a shard majority had synced the loss, because replicas reported sizes from records that they had only applied | Seed 700016 of `files`, in a separate run | A size counts only once its replica has synced the records of that site and of its erasures |

## The protocol page

A verifier was written from `docs/protocol.md` and the bundle's table before any source was read. On a real bundle it checked the tree, signatures, command chain, charges, chunk digests, `int8` and `int16`
values, receipts and seal at its first run. It could not rebuild the first journalled delivery, which has no `roster_base`, and had guessed the MessagePack types. The page now states both, and no longer defines `branch-spend` twice.

## Load

Three releaser processes sent different constant totals for the same keys, with payloads of 24 bytes, 17 KiB, 294 KiB, 1 MiB and 4 MiB, beside the load of `tests.faults`. Each run had about 50 faults in 70 s: SIGKILL and SIGSTOP of releasers,
shard replicas and leaders (half of the latter aimed at a new file), deleted, truncated and altered files on one member of each group, and those of `test_random_faults.py`.
Every payload had to match one reading, and every reply its entry. No file without an entry could be on a shard, and no total on a disk. The verifier and the history checker then read the run.

| Runs | Result |
| --- | --- |
| 6 | Delivered everything, but were not judged: the verifier lacked histograms and the default run count |
| 1 | Void: its releasers could not import a stale native module |
| 1 | **Failed**, with the first bug |
| 2 before its fix, one of them with five replicas, and 3 after | No violation in 462 files. 65 further files had no entry, and none reached a shard. The backlog was delivered within 2 s of the last fault |

## Scenarios on real processes

All passed, with no accusation in an audit or a bundle.

- A move from a full quota to another full quota. Delivery resumed 1.8 s after the quota was raised.
- A loss with two moves and a successor log, from old and from empty gate disks, and then a third move.
- A shard disk of 10 MiB (tmpfs) with a rebooted peer, then with a stopped peer, then beside a second small disk.
- An erasure before the upload, then empty gate disks and a move.

## Replaced tests

| Check | Verdict |
| --- | --- |
| Reservation of space | Weaker: it called the quota directly. It now sends a chunk to each replica |
| Resumption at 90% | Weaker: `sum(sizes) > payload` holds without a fault. It now requires a probe or a repeated chunk |
| The `admin` oracle | Too weak: after one skip it ignored every shard's copy. It now counts the current shard's |
| `needless-loss` in `files` | Too weak: it excused any loss before an acknowledgement, such as the first bug. That exception is gone |
| Stale merges | The check is unchanged, but a missing file is one more reported deferral that it skips |
| `needless-loss` in `restore-files` | New. It excuses a file that returned with a later backup, even before its loss was logged |
| Recomputation, the quota, lost retries, the bundle's format, a failed range, the head after an upload, and the cleared full disk | As strict or stricter |

With these changes, 190 seeds of `files`, 150 of `admin-files`, 60 of `restore-files` and 200 of `shard` passed. Two longer batches reached their time limits and reported nothing.

## Seen and not changed

- A file that is deleted under a running replica after its peers have copied it stays missing until a read, a scrub or a restart. Up to 30 were missing on that replica at the end of a run.
- With two small shard disks, `fleet status` once showed `partial` without a reason. The releaser's report had it.
- A gate that is refilled after an erasure logs the erased files as lost. Their `delivery` is then `lost`, and their `vendor_copy` is `erased`.

## Repetition

Another tester (a model) repeated the load at `113722e0`, with 3, 3 and 5 replicas. The three runs had 186 faults and heals, 315 files and no violation. None of 27 unlogged files reached a shard.
