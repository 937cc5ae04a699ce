# A lowered lookback changes a paused window to a missing one

**Found by.** An independent tester (a model). It is a case that the fix of [a raised lookback](bug-raised_lookback_changes_missing_window.md) missed.

**How it showed.** A site with a lookback of 7 days was paused on one day, and on the next set a lookback of 0 and resumed. `fleet status` showed that window as `paused`,
and as `missing` after the site's next release. With a lookback of 0 throughout, it stays `paused`.

**Cause.** If releases directly follow the night's end, `find_refusal` does not replay the log to that time unless the window's end has no lookback. So it misses a lookback that was lowered in between.

**Fix.** None was tried.

**Test.** `tests/unit/aggregator/test_fleet_status.py`: `test_later_release_keeps_a_window_state_after_a_lowered_lookback` is expected to fail.
