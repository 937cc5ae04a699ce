# A slow clock backdates the restore of an emptied model log (open)

**Found by** an independent tester (a model).

**How it showed.** The shard and the witnesses were restored to before a withdrawal, and the model log was emptied, while the gate was unreachable. The model log's first leader had a clock that was two hours slow, and was corrected before `model recover`. The next merge used the withdrawn release. With right clocks, it deferred the site.

**Cause.** Since [the restore is dated to its election](healthy_model_recovery_defers_closed_site.md), `commit_unrecorded_restore` takes the time that one leader had then, and distrusts only a future one. The mirror's older checkpoint therefore counts as later than the restore. Before that change, the same script passed, because the command used the present time.

**Fix.** None yet. If the log is halted, it has lost records, so the command could use the present time. A clock that is still slow then needs a time that the witnesses confirm.

**Test.** `tests/open_bugs/scripts/slow_clock_backdates_model_restore.py` is expected to fail.
