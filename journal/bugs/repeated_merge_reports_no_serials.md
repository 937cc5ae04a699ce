# A repeated merge reported no replacements

**Found by.** An independent tester (a model).

**How it showed.** `roster replace-replica` asked for a `model merge`, and still exited with 75 after a merge whose label had a version already.

**Cause.** The operator reported its replica serials only after it had submitted a version.

**Fix.** It reports them once it finds the label in the log, whichever call added the version.

**Test.** `test_merge_with_a_repeated_label_reports_the_serials`.

**Cost.** One more request in a repeated command, if a replica was ever replaced; not measured.
