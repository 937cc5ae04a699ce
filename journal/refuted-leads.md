# Leads that showed no new bug

Each was a suspected loss or wrong answer. "Read" means that the code or the manual was traced, and nothing was run.

| Lead | Finding | Evidence |
| --- | --- | --- |
| Audits report the read of a shard that only a lost branch names | They warn `journal-gap`, and say that only a lost roster approves those requests. That is true | Two sequences of the `admin` simulator with a lost move |
| The model log serves a reader's key that only a lost move lists | It was [fixed](bugs/model_log_serves_key_of_lost_move.md) | That bug's test |
| A stale `budget-steps.json` brings back a cancelled budget | The file now holds only kept byte caps. Without it, the logged cap stays in force | Read |
| An update between a dry run and its `--pin` ages by one merge | So does any update that arrives after a merge's reads. `max_staleness` counts merges | Read |
| A daily release that is merged in mid-week makes the week's release `stale` | Otherwise those days would have [twice the weight](bugs/cadence_change_merges_days_twice.md). The manual says when to merge | `unit/aggregator/test_overlapping_releases.py` |
| A weekly plan that is approved just before Sunday's release sends one day as the week | The gate cannot see which days a directory holds. The manual requires the whole week there after such a change | Read |
| After `model recover`, merges without a report excuse every site's staleness | The manual states this. The alternative excludes charged updates for good | Read |
| An emptied shard expires payloads again only after the next merge | The manual says that expiry starts with a merge. It delays only the vendor's own expiry | Read |
| One replica without `payload_retention_days` ends a merge's report of its heads | It delays that expiry in the same way, and deletes nothing | Read |
| Zeros in a send journal keep a replica's backups incomplete | A zeroed block may have replaced records of sent requests, so the journal has a real gap. Another replica's backups are complete | Read |
| `model recover` looks only for absent files, not damaged ones | A follower that lacks a file copies it through the digests of its chunks, and a damaged source makes the call fail and retry. `node backup` refuses a damaged file | Read |
| A rebooted member's log is overwritten beside an old backup and an empty disk | Two of three members have lost data, which is beyond the bound. The rollback check then halts the log if the witnesses or the mirror hold more | Read |
| A recovery omits a change of witnesses that every source has lost | It needs a restore of the gate, its witnesses and its shard, and is [that known issue](bugs/recovery_omits_unrecorded_branch.md) | Read |
| A recovery assumes that lost entries extend the shard's branch, or lets an old backlog leave, if the witnesses list no trees | Both need an earlier fork, and so that known issue too | Read |
| A release that only a stopped shard replica holds is lost with that shard | The gate and the shard must both lose every disk [before a copy is possible](undecidable-late-entries.md) | Read |
| A version's usage files were lost in a real run | Every copy was damaged or deleted, and `model recover` reports the loss | Read |
| Nine `RENOISED` violations of a load with erasures and recoveries | [The checker was wrong](bugs/checker_accuses_erased_leaf.md) for that combination. That run's record is gone | That bug's test |
| `vendor propose` from a restored directory revives a cancelled move | It takes the model log's cancellation, with and without `--site`, and the owner sees no proposal | Real processes: two rounds of a move, a backup, a cancellation and a restore |
| A policy change that commits just after a period's boundary waits for the next period | Only if its period length has just ceased to be the present one. The result equals that of the same command after the boundary, and the reply lists it as pending. A lower epsilon alone applies at once | Real processes, with the boundary between the check and the commit: three changes, and a control |
| `vendor add-shard`, `add-witness-group` and `renew-certificates` accept a directory from before a new vendor key | They work offline, and succeed. No site reaches the new nodes, because `vendor propose` and `vendor enrol` exit with 2 | Real processes |
| A dry run does not show that the scheduler needs `field_quoting` | True, but no wrong answer: it predicts `release`, which reads such files. The manual lists the declarations that it checks, and states this hold | Real processes, with a file that has Spark's part name |
| A day that waits for the next period may get only one attempt | That attempt sends it whole. If the scheduler misses it, the day is reported as expired, like any that leaves `catch_up_days` | Simulated site, with the period's start on the last day of the catch-up |
| One site's wide tensor defers other sites | The merge names the cause and its remedy, and loses nothing. After `model publish --drop-tensor`, it used the deferred releases | Simulated vendor, with a reduced limit |
| A change of witnesses waits for a file that the quota refuses | It needs no receipt, and succeeds. Only `site close` waits, and [names the quota](bugs/site_close_omits_quota.md) | Real processes, in that bug's test |
| A refused merge leaves staged files on the shard | They stay only until the next version, because a refill may need them before. The manual states this | Read, and [a run with an unnamed file](model-files.md) |
| Float sums differ with the order of the rows | The manual says that a unit's rows are added in float64, in row order. The clip bound holds in any order | An independent tester (a model) shuffled 200 days. All 400 totals equalled a row-order reference, and differed by at most 3e-8 clip norms. The first two files are gone |
| `release` prints "Ignored" for a manifest that it used | The manual lists markers and checksums as ignored, because they have no rows. They are still checked | Read, and `unit/releaser/test_store_servers.py` |
| A struct of tensors in a Parquet or Arrow file is refused | The manual requires one flat list of other producers. The error names that and `write_table` | `compute_totals` on a file of each format |
| A successor waits with only "HTTP 403" for a standard witness | The message now names the origin and key that its operator must register | Read: `describe_status` |
