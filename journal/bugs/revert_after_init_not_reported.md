# A revert across an init was not reported

**Found by.** An independent tester (a model), by reading the code.

**How it showed.** After two merges, an init and a revert to version 1, version 2 had no `reverted_by`, in a unit test.

**Cause.** Only the version right after a version's last descendant was examined.

**Fix.** Any later revert counts that goes back to before that point.

**Test.** `tests/unit/audit/test_report_facts.py`: `test_revert_across_an_init_names_the_versions_that_it_discards`.

**Cost.** None.
