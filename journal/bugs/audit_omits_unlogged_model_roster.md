# Audits omit a roster that only the model log's witnesses hold

**Found by.** A developer (a model), from an open lead. The test reproduced it.

**How it showed.** Every witness reported a link that the model log lacked. The audit was proven, without a warning. For a site's own log it warns `roster-unlogged`.

**Cause.** An auditor can ask its gate for the committed rosters, but the model log shows only witnessed ones. So such a link looks like one that is still being witnessed.

**Open.** No fix was tried, because it was reproduced just before the release. The model log would have to report its committed rosters. A witness accepts the link only with [a second credential](../second-credential.md) of the vendor.

**Test.** `unit/audit/test_abandoned_branches.py`: `test_link_that_witnesses_hold_and_the_model_log_lacks_is_reported`, a strict expected failure.
