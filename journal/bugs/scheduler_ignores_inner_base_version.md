# The scheduler ignored the base version of an inner marker

**Found by.** An independent tester (a model).

**How it showed.** A host's completed directory was moved into a day, which `mark_complete` then completed. `release` logged its base version, and `releaser serve` none.

**Cause.** The scheduler read only the day's own marker.

**Fix.** It chooses the version as `release` does.

**Test.** `test_scheduler_sends_the_base_version_of_an_inner_marker`, which fails without the fix.

**Cost.** It held back [a day whose inner markers disagree](inner_base_versions_hold_day.md), which is now sent.
