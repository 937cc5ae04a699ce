# `release` summed several days whose dates were parts of names

**Found by** an independent tester (a model).

**How it showed.** `2027-02-19T03/`, `export_2027-02-19/` and `2027-02-19.csv` gave 300 in place of 100.

**Cause.** Only a directory whose whole name or value was a date counted as a day.

**Fix.** Outside the window's directory and manifests, all paths that have dates must have the same ones. One other date gives a warning, since it may be that of the run. UUIDs, digests and dates over 400 days away are no dates.

**Test.** `test_dates_in_other_names_must_agree_unless_the_day_is_stated`.

**Cost.** Files with several dates that do form one window must be sealed, or moved to its directory.
