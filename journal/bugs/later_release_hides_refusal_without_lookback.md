# A later release hides a refusal of a site without lookback

**Found by.** An independent tester (a model).

**How it showed.** A site with `lookback_days = 0` is refused on a quarter's last day, or paused for a whole day, and releases on the next two days.
`fleet status` shows that window as `out-of-budget` or `paused`, and as `missing` after the second release.

**Cause.** [An earlier fix](next_day_spend_hides_missing_window.md) is incomplete. `find_refusal` learns the lookback from the policy at the night's end, which has no ledger if releases
directly follow. So the window's own end is never examined.

**Fix.** If the night's end has no ledger, the policy at the window's end is examined too. [A further fix](raised_lookback_changes_missing_window.md) covers a lookback that changes in between.

**Test.** `test_later_release_does_not_hide_a_pause_without_lookback`.

**Cost.** One more search of the log, and at most one replay, for a window without releases that later releases follow. Not measured.
