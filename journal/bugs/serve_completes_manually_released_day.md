# The scheduler completed a day that was released by hand

**Found by.** An independent tester (a model).

**How it showed.** A sum of 400 units joined a count of 100 from a corrected export.

**Cause.** The scheduler looked for releases only before it read a day.

**Fix.** It also does so in the ledger that it fetches 1 s before the send time. The gate
[refuses the day](delayed_serve_completes_manual_day.md) if a manual release follows that fetch.

**Test.** `test_day_that_is_partly_released_while_its_totals_wait_is_not_completed`.

**Cost.** None known; not measured.
