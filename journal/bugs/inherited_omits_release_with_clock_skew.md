# `--inherited` omitted a release under clock skew

**Found by.** An independent tester (a model).

**How it showed.** With the gate 120 s ahead, a release that was delivered before `model init` was not listed as possibly inherited.

**Cause.** The gate's and the model log's times were compared exactly. A receipt does not help, because it is never dated before its entries.

**Fix.** The comparison allows twice the clock tolerance, 600 s.

**Test.** `tests/unit/audit/test_report_facts.py`: `test_supplied_weights_may_derive_from_releases_within_the_clock_tolerance`.

**Cost.** A release up to 10 minutes after supplied weights is listed as possibly inherited too.
