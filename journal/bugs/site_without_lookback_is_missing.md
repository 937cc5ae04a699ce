# A site without lookback was `missing`, not `out-of-budget`

**Found by.** An independent tester (a model).

**How it showed.** With `lookback_days = 0` and a spent budget, the fleet's status was `missing` for each past window, in a simulated run.

**Cause.** The shard asked the ledger about the end of the next day. The ledger then refused the window as too old, before it checked the budget.

**Fix.** For such a budget, the shard asks the same ledger about the window's last second.

**Test.** `test_site_without_lookback_is_out_of_budget`.

**Cost.** [A regression](next_day_spend_hides_missing_window.md), since fixed.
