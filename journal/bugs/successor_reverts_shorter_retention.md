# A successor returned an acknowledged retention of 10 days to 400

**Found by.** An independent tester (a model).

**How it showed.** The gate and the shard were restored to before `set-retention --days 10`. The successor kept later windows for 400 days, although the archive had the proof.

**Cause.** It always took the longest period of any source, because deletion is irreversible.

**Fix.** If no source contradicts another, they share one history, and the newest logged command decides. After a fork the longest period still applies.

**Test.** `test_successor_has_the_newest_logged_retention_of_one_history` replaces the test that required 400 days, and one case of `test_successor_revives_no_window_that_a_shorter_retention_ended` now expects 3.
The oracle's `retention-lost` no longer excuses an older, longer period.

**Cost.** None.

**Review.** An independent reviewer (a model) found the changed tests and the oracle stricter: they require one value where any longer one was excused.
