# Audits omit a roster that only the model log's witnesses hold

**Found by.** A developer (a model), from an open lead. The test reproduced it.

**How it showed.** Every witness reported a link that the model log lacked. The audit was proven, without a warning. For a site's own log it warns `roster-unlogged`.

**Cause.** An auditor can ask its gate for the committed rosters, but the model log shows only witnessed ones. So such a link looks like one that is still being witnessed.

**Fix.** If the witnesses report more rosters than the verified copy has, the auditor then asks the leader for `committed_roster_count`, and warns `roster-unlogged` if that is lower too. A log commits a roster before it sends it, so one in progress causes no warning. The verdict stays, because a site cannot repair the vendor's log. A witness accepts such a link only with [a second credential](../second-credential.md) of the vendor.

**Cost.** One optional header and field, and one request while such a link exists. The count is unsigned. A halted model log and one of 0.5.0 omit it, and cause no such warning.

**Test.** `unit/audit/test_abandoned_branches.py`: `test_link_that_witnesses_hold_and_the_model_log_lacks_is_reported`, and `unit/aggregator/test_model_roster_count.py`.
