# The scheduler held back a day whose inner markers had two base versions

**Found by.** An independent tester (a model).

**How it showed.** Two hosts' directories stated versions 3 and 4, and the day's own marker none. 0.5.0 sent that day.

**Cause.** [The scheduler chose the version as `release` does](scheduler_ignores_inner_base_version.md), but has no option that settles a disagreement.

**Fix.** It then sends the day as 0.5.0 did, and alerts.

**Test.** `test_scheduler_sends_a_day_whose_markers_state_different_base_versions`, which fails without the fix.

**Cost.** Such a release has no base version.
