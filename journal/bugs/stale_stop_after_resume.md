# An old copy of a stop followed the resume

**Found by.** An independent tester (a model).

**How it showed.** A replica that had hung applied a hedged stop after `policy resume` had succeeded.

**Cause.** A stop named no state.

**Fix.** It states the [policy version](refused_release_leaves_later.md).

**Test.** `unit/gate/test_policy_version.py`: `test_copy_of_a_stop_does_not_follow_the_resume`.

**Cost.** `policy pause` takes one more round trip, to learn the version. Not measured.
