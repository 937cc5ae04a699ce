# Payload files from a gate to its shard

**Order.** A shard majority stores the entries. Its head then has `receipted_size` and `missing_indexes`. A second task of the gate uploads those files
(`/v1/deliver-chunks`), journalling each range first, and gets the receipt [with the last reply](uplink.md). With one task, a withdrawal would wait for an upload.
A refill reads `/v1/mirror-chunks`, and a merge `/v1/site-chunks`. Each names a file by generation and index. Absence is an empty reply, so that no 404 can cause a logged loss.

**Receipts.** Each replica reports the first leaf whose file it lacks, and copies from a peer that reports a later one. A receipt ends at the last delivered
checkpoint within a verified majority's prefix. A stored "complete" record was rejected, because it would stay true after a file is damaged.
The cost is one more round trip between replicas, for sites that have files. A receipt's time remains that of its entries.

**Quota.** At first an entry reserved its file's space. A full quota then refused withdrawals, and even the loss that would have freed it. Now entries are judged by entries alone.
A file is admitted if the site's entries, stored files and earlier missing files fit with it. That needs no stored state, so partial files stay bounded across restarts.
A site can therefore reach twice its quota, with files first and entries afterwards. Disk space is reserved in memory at the first chunk.
A logged loss deletes a partial file. A whole one stays, and stays charged: a version may have used it, and a refund would give a dishonest gate unlimited space.
`Snapshot.is_file_needed` and `MirrorFiles._add_row` decide what stays, and only `MirrorFiles.delete_unneeded_files` deletes.

**Withdrawals.** `policy withdraw` waited for a receipt, and so for every earlier file. It now returns once a shard majority holds the entry, because a merge then defers the site.

**Reports.** A receipt passes a lost payload, and keeps its entries' time, so it cannot show whether the file ever arrived. Only a version that merged it does. Any other lost release is `lost`, and "possibly sent".

**Merges** read the receipted prefix, and exclude a release as `payload-lost` only for a loss inside the ranges or before them, which `model verify` can repeat.
A withdrawal or such a loss beyond the prefix defers the site. Each reader downloads four files at a time into the spool, and none that the entries alone exclude.

**Measured,** in the simulator with 4 MiB: the uplink carries under 1.05 copies, and under 1.25 after a leader's crash or a refused path at the seventh of eight ranges.
A replica that is probed first collects the partial upload from its peers.

On real processes, with a load average of 49 on 32 cores (`python -m benchmarks.first_audit`, 90 nights of 1 MiB, three alternating runs):

| Command | Seconds |
| --- | --- |
| First audit after small nights | 0.99, 0.71, 0.65 |
| First audit after wide nights | 0.73, 0.69, 0.95 |
| With `--check-payloads` | 3.30, 2.99, 3.65 |
| With `--export --include-payloads` | 3.50, 3.32, 5.29 |
| `verify` of that bundle | 0.87, 0.93, 1.03 |

The whole data directory had 1.02 times the payloads' bytes, on each gate replica and each shard replica.

A merge of 340 sites, 7 nights and a million int8 values (4,760 files) took 47 s and 69 s of CPU time, in 202 MiB and six readers of up to 84 MiB. `model verify` took 48 s.
The load average was 50 to 80. To save disk space, each site repeated one payload, and the replicas' files were hard links. The same week had taken 13 s with inline payloads under another load, so the two do not compare.
