# Stored records

`docs/upgrading.md` lists the formats that an operator meets. This is the full inventory at 0.5.0, with the names of internal records, for whoever changes one.

| Format | Version | Where |
| --- | --- | --- |
| A site's log | 3 | The last `activate-format` command. The protocol says what each version adds |
| Plans | 2 | Protocol. A plan has version 1 unless it needs the fields or sizes of version 2 |
| Log entries, statements, request signatures | 1 | Protocol |
| Model log entries, manifests, usage records | 1 | Lineage protocol |
| A model version's payload | 3 | Version 2 adds an optimizer, and 3 files |
| Merge algorithm | 4 | A manifest's recipe |
| A model's metadata | 1 | Lineage protocol |
| A dry run's output | 3 | Its safetensors metadata. Version 2 adds the deferred sites and the requested recipe, and 3 the optimizer |
| Withdrawal positions and ranges, merge reports | 1 | The model log's settings `withdrawal-position/1`, `withdrawal-ranges/1` and `merge-report/1` |
| Evidence bundle | 3 | Its first line. Version 2 adds the verdict, and 3 payload files and statements of erasure |
| Auditor's database, fork evidence, gap acknowledgements, events and their cursors | 1 | `state_directory` |
| Raft log, vote, marker and peer frames | 1 | `raft.*` of a gate or the model log. Settings, such as a stop or `mirror-checked/1`, are `setting/1` records. Entries that are copied into an ended generation are `extend-ended/1` records, and a `discard/1` record removes a replaced branch |
| Payload files | That of the log | `payloads/` of a gate or the model log. A file has only the payload's bytes, and its name ends in `.partial` until it is complete |
| Shard storage, marker and peer frames | 2 | `mirrors.*`. A replica migrates version 1 when it starts |
| Revision of service proposals | 1 | `proposal-revision/1` records in the first shard's `mirrors.log`, and the model log's setting `service-proposal-revision/1` |
| Erasure at a shard | 1 | `erasure/1` and `compaction/1` records in `mirrors.log`. A rewritten record has version 129 in its header |
| Rosters that precede their entries | 1 | `rosters/1` and `drop-rosters/1` records in `mirrors.log`, and the model log's settings `site-rosters/1`, `overruled-roster/1` and `revoked-readers/1` |
| The vendor's revocations | 1 | `revocations.json` beside each node's `ca_file`, and a shard's `rosters/1` records with the key `vendor chain` |
| The vendor's later keys and authorities | 1 | Items of a roster's `auditor_keys` |
| Stored service proposals | 1 | The model log's settings `service-proposals/1` and `service-proposal-serials/1`. Second signatures are in a second zlib stream of the page |
| The operator's copies of its proposals | 1 | `plan.json` and `services-N.json` in `registry/proposals/`. Second signatures are in `second_signatures` |
| Derived state | 1 | `derived.sqlite`. Any other version is rebuilt from the log. A shard's rows refer to their plan as `plan/1` |
| Send journal | 1 | `send-journal` |
| Witness state | 1, 2 | `witness.jsonl` |
| Group identity | 1 | `identity` in each data directory. The first record of a new `mirrors.log` also names its shard |
| A pause that the releaser has seen, and the count of stops | 1 | `tls/pause-*.json`, one for each site, and a log's setting `stop-count/1` |
| Replica serials | 1 | `tls/replica-serials.json`, which names its log, or `replica-serials-HASH.json` for a further log, and a log's setting `reported-serials/1` |
| The administrator's JSON files | 1 | `site.json`, `vendor.json`, `bootstrap.json`, `topology.json`, `log/serials.json`, the enrolment request and `owner/archive/`, where `closures/GENERATION.json` marks a closure that was observed but not acknowledged, and a command's `alternatives` are earlier unacknowledged ones with its sequence number |
| An interrupted roster change or move | 1 | `pending-change.json` and `log/unfinished-move-NODE.json`. An interrupted replacement leaves the link `log/replacing-NODE` |
| `OutcomeWriter`'s parts | 1, or 2 in a named table | The header |
| A day's completion marker | 1 | `_SUCCESS`, and `._SUCCESS.pending` until `mark_complete` ends. If it starts with `{"egressgate_continued"`, its content follows 1 MiB of padding |
| The releaser's record of sent days | 1 | `sent-days-SITE.json`, in `tls/` or `--state-directory`. Any other version is replaced |
| The releaser's record of manual releases | 3 | `manual-days-SITE.json`, in `tls/`. Any other version is replaced |

`destroyed-copies`, a list of retirement codes with one on each line, begins with `egressgate-destroyed-copies/v1`.
