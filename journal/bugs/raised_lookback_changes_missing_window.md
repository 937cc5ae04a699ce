# A raised lookback changed a missing window to a refused one

**Found by.** An independent tester (a model). No release had it.

**How it showed.** A site without lookback was paused on one day, and on the next set a lookback of 7 and resumed. After its next release, `fleet status` changed that window from `missing` to `paused`.

**Cause.** [An earlier fix](later_release_hides_refusal_without_lookback.md) used the lookback at the window's end if later releases had made a replay to the night's end unnecessary.

**Fix.** If the window's end has no lookback, the shard replays to the night's end, whose lookback decides in every case.

**Test.** `test_later_release_keeps_a_window_missing_after_a_raised_lookback`.

**Cost.** One more replay for such a window of a site without lookback. Not measured.
