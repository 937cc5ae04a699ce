# Removed units left if the register could not be listed

**Found by.** An independent tester (a model). Version 0.3.0 sends them too.

**How it showed.** While a day's totals waited, the owner removed 60 of 100 units with an editor that left `contracts.csv~` in the register's directory.
The day left with 100 units. So it did after the register was deleted.

**Cause.** After [an earlier fix](register_directory_update_holds_day.md), any failed listing at the refresh counted as an unchanged register.

**Fix.** The day keeps its register only if each file that was read still has its size and version. Otherwise it is held back, as for any unreadable register.

**Test.** `test_changed_register_that_cannot_be_listed_holds_the_day_back`.

**Cost.** An update of several files that is half done at the refresh holds the day back for one interval.
