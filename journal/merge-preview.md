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

## The rules for deferring a site

A site waits for the next version, and is listed under `deferred_sites`, if:

- its shard is unreachable, or its mirror fails verification;
- it would be listed under `unchecked_sites`, and may have moved unseen. Either its service proposal names a new shard that `operator.toml` lacks, or it
  has a proposal or an earlier move and any shard in that file is unreachable. Delete a retired shard from that file, and cancel each proposal of it;
- its mirror is **behind**: after a wait of 3 s, it lacks entries that an earlier version read, that a witness quorum may hold, or that end with a
  withdrawal which the model log knows. That happens after a shard is restored or emptied, or while a gate cannot reach it;
- one of the vendor's witnesses is silent, and those that did not reply, with any one that did, are a quorum of its roster;
- a restore has removed from its log a withdrawal that the model log registered. The reason names the `policy withdraw` that its owner must repeat;
- it withdraws during two attempts of one merge;
- the registry lacks the enrolment of its mirrored log. `vendor rebuild-registry` restores it.

A site is also listed if its mirror lacks a payload file. The releases before that file are then merged, and the others wait.
Otherwise the whole site waits, because the missing entries may include a withdrawal. So, except as stated below, a withdrawal binds every merge that starts after
`policy withdraw` has succeeded, even if the shard was restored since. That command also registers the withdrawal with the model log,
which from then on refuses a version that has not read it. A merge that was running starts again.

If sites are unreachable or behind and no other has a new release, the merge
exits with 75 and the label stays unused. The first shard also mirrors the model log, so no version can be logged while it is down.

The operator asks the model log's present and former witnesses, and those in `other_witness_urls`, over `[outbound]`, and applies the quorum rule of each site's
roster. A witness that is silent or is not the vendor's may hold anything, and so may any one that replied, because it may have lost its disk.
If a site's roster has a quorum with fewer than two of the vendor's witnesses, their replies cannot prove its mirror complete. That site is merged with a warning,
and listed under `unchecked_sites`. Its withdrawals still bind, because the model log holds them. If a restore of the model log loses one, a merge depends on the site's mirror,
which a restored or former shard can hide. Owners should then repeat their recent withdrawals. The same holds for a site whose mirror predates a witness override.
