# A revoked operator set the next merge's recipe

**Found by.** An independent tester (a model).

**How it showed.** A leaked operator's certificate overwrote the last merge's report. After the revocation, the next merge without `--recipe` had a learning rate of -1e6.

**Cause.** A merge inherited the recipe from the report, which is unsigned and could be overwritten at any time.

**Fix.** It inherits the recipe of the witnessed manifest. The report can only lower a `max_staleness` that an earlier algorithm raised. A logged version's report is final, because later merges also read its deferrals.

**Test.** `unit/aggregator/test_merge_reports.py`. `test_large_merge_report_moves_in_chunks` now stores its report for a manifest that is not logged; its assertions are unchanged.

**Cost.** None.

**Review.** An independent reviewer (a model) found `test_large_merge_report_moves_in_chunks` as strict as before: only the manifest's digest changed.
