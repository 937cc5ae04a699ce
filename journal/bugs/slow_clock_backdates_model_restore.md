# A slow clock backdated the restore of an emptied model log

**Found by** an independent tester (a model).

**How it showed.** The shard and the witnesses were restored to before a withdrawal, and the model log was emptied, while the gate was unreachable. The model log's first leader had a clock that was two hours slow, and was corrected before `model recover`. The next merge used the withdrawn release. With right clocks, it deferred the site.

**Cause.** Since [the restore is dated to its election](healthy_model_recovery_defers_closed_site.md), `commit_unrecorded_restore` takes the time that one leader had then, and distrusts only a future one. The mirror's older checkpoint therefore counts as later than the restore. Before that change, the same script passed, because the command used the present time.

**Fix.** A halted log has lost records, so its restore gets the present time again. A clock that is still slow during `model recover` was not tried, and would need a time that the witnesses confirm.

**Test.** `test_slow_clock_of_an_emptied_model_log_does_not_backdate_its_restore` fails without the fix. The script passes, also with `control`. No independent tester has tried this fix.

**Cost.** None.
