# A lowered lookback changes a paused window to a missing one

**Found by.** An independent tester (a model). It is a case that the fix of [a raised lookback](raised_lookback_changes_missing_window.md) missed.

**How it showed.** A site with a lookback of 7 days was paused on one day, and on the next set a lookback of 0 and resumed. `fleet status` showed that window as `paused`,
and as `missing` after the site's next release. With a lookback of 0 throughout, it stays `paused`.

**Cause.** If releases directly follow the night's end, `find_refusal` does not replay the log to that time unless the window's end has no lookback. So it misses a lookback that was lowered in between.

**Fix.** One rule: the state is the ledger's refusal at the deadline, which is the night's end, or the window's end if the budget at the night's end has no lookback.
The shortcut no longer infers a lookback. It skips the replay only if neither deadline has a refusal, so it cannot change a result.

**Test.** In `tests/unit/aggregator/test_fleet_status.py`, `test_later_release_keeps_a_window_state_after_a_lowered_lookback`, and
`test_refusals_in_a_random_history_are_those_of_a_full_replay`, of whose four seeds three fail without the fix. With it, 50 seeds passed. Its histories have no successor log.

**Cost.** One more replay for a window without releases that was refused at its own end and admitted at the night's end.
With 340 simulated sites of 40 days, all in that case, `fleet status` took 1.63 to 1.74 s of CPU time instead of 1.17 to 1.47 s, in three alternating runs on a busy machine.
A paused window took 1.25 to 1.28 s instead of 1.16 to 1.23 s, and a plainly missing one 0.77 to 0.86 s instead of 0.73 to 0.81 s.
