# The fleet's date for a lifetime cap was wrong by up to months

**Found by.** An independent tester (a model), who compared 400 random forecasts with the ledger's refusals. 19 differed.

**How it showed.** With 10 runs a quarter, `lifetime_exhausted_on` was 23 February, and the cap first refused a run on 3 April. With weekly queries it was up to a week late.

**Cause.** The date was that of run number `lifetime_run_count` in an unbroken sequence at the present cadence. That count spans periods with refused days, another plan, and lower charges after the first refusal.

**Fix.** `forecast_lifetime` takes the date in the loop over the periods that counts the runs.

**Test.** `test_lifetime_date_counts_the_days_on_which_the_period_refuses_runs`.

**Cost.** A shard runs that loop twice for each site with a lifetime cap; not measured.
