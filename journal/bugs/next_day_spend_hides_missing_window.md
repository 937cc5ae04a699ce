# The next day's spend hid a missing window

**Found by.** An independent tester (a model).

**How it showed.** A site with `lookback_days = 0` skipped a window and spent its last run on the next day. The skipped window changed from `missing` to `out-of-budget`.

**Cause.** [An earlier fix](site_without_lookback_is_missing.md) asked about the window's last second, but in the ledger of a day later.

**Fix.** Without lookback, the ledger is that of the window's end too.

**Test.** `test_next_day_spend_does_not_hide_a_missing_window`.

**Cost.** Up to one more replay of such a site's log for a window that lacks a release. Not measured.
