# Mirrors that are behind, dry runs and published weights

## A mirror that is behind

After a shard was emptied, a merge saw no new entries, exited with 0 and used up its label. The shard cannot know what it lost, but
the cursors and the witnesses can.

| Option | Outcome |
| --- | --- |
| Compare with the cursors only | Misses everything since the last merge, which is what this merge would use |
| Merge what the mirror has, and warn | A restored mirror can hold a release and lack its acknowledged withdrawal. A merge cannot be undone |
| Defer the whole site | Chosen. It costs time only, also for a site whose gate logged an entry and cannot reach the shard |
| Merge with a warning if the witnesses do not reply | The first version. A merge that started during their outage used a withdrawn release from a restored shard, and logged it once they returned. Such a site is deferred too |
| Believe one witness | One may be faulty, or hold a checkpoint that never had a quorum. Two must hold the larger size |
| Call the witnesses in each site's roster | A site would choose the addresses that the operator calls. Only the vendor's own are called |

Every delivery is briefly behind its witnesses, so the reader polls the shard for up to 3 s. That wait is shared by all of a shard's
batches: 3 s for each batch of an emptied shard of 3,400 sites would exceed the merge's timeout.

The check is one request for each site and witness. `benchmarks.weekly_merge --sites 64`, on 4 cores of a busy machine and one run of
three weeks each, gave a median merge of 0.38 s in 0.1.0 and 0.52 s with the check and algorithm 2. A witness endpoint for many origins
would remove most of the requests, and was not built.

## Recognising a dry run's output

A register of digests on the operator's disk would keep the candidate byte-identical to the version. It needs a writable directory, and
does not follow the file to another machine. The pin is therefore the file's own metadata, which also makes the evaluated file the only
argument of the pinned merge. Neither option stops a vendor who saves the tensors again, so audits treat all supplied weights alike.

## A published version in format 1

Released auditors refuse a new `kind`, and accept any `algorithm`. A published version is thus a merge with empty ranges, whose parent has to be
the previous version. Adding a revert automatically for an older `--parent` would take two versions and discard a concurrent merge in silence, so
that is refused. A released operator counts a published version as a merge when it computes staleness, so algorithm 1 still does.
