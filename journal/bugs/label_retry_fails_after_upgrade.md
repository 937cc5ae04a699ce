# Repeating a merge failed after the upgrade

**Found by.** An independent tester (a model).

**How it showed.** Release 0.5.0 merged with a recipe file that named no algorithm. The same command then exited with 2: the label had "other parameters".

**Cause.** The default algorithm changed from 4 to 5, and the comparison allowed for another default only if the merge had no report.

**Fix.** A reported request for the former default also matches one for the present default.

**Test.** `test_label_of_the_former_default_algorithm_is_repeatable` in `tests/unit/aggregator/test_preview_and_publish.py`.

**Cost.** A report does not say whether `algorithm = 4` was explicit, so such a merge matches too.
