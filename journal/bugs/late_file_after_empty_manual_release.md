# A late file after a manual release of an empty day raised no alert

**Found by.** An independent tester (a model).

**How it showed.** `release` sent a day whose `_SUCCESS` had arrived before its files. They arrived within 300 s, and `days_changed` stayed 0. The same happened
for a day with rows that was named by a `file:///` URL through a symbolic link.

**Cause.** `record_manual_attempt` took an empty set of outcome files for a release of another directory, and recorded nothing. A URL's entries were compared
unresolved with the day's real path, so their set was empty too.

**Fix.** A run is recorded if it listed any entry of the day's directory, such as the marker. An entry counts as the day's if one of its ancestors resolves to that directory.

**Test.** `test_late_file_is_reported_after_a_manual_release_of_an_empty_or_linked_day`. `test_manual_release_of_another_directory_is_not_recorded` guards against a false alert.

**Cost.** A release with a `[schedule]` table resolves the ancestors of each listed directory. That was not measured.
