# A sealed day behind a symbolic link was refused

**Found by.** An independent tester (a model).

**How it showed.** `release ROOT --window DAY` exited with 2 if the days under ROOT were links to their exports. 0.5.0 did too.

**Cause.** Links were listed as files, so ROOT was not recognized as a directory of days, and was read whole.

**Fix.** A link to a directory that is named for a day counts as a day.

**Test.** `test_root_of_days_may_link_to_sealed_exports`.

**Cost.** None.
