# A dry run used the releaser's clock

**Found by.** A lead of an independent tester (a model), which a developer (a model) reproduced.

**How it showed.** With a clock that was 60 days fast, `release --dry-run` called a window `old-window`, which `release` then delivered. At 5 days, it admitted a window that the gate refused as future.

**Cause.** The ledger has only the time of its last entry, so the client advanced it to the local time.

**Fix.** It reads the leader's time from `/v1/clock`. `/v1/time` was not used, because it makes an idle gate contact its witnesses, and a dry run sends nothing.

**Test.** `test_dry_run_is_judged_at_the_gates_time`, on real processes.

**Cost.** One request and one endpoint. With a leader of 0.5.0, the local clock is still used.
