# An outdated service proposal hid every other proposal

**Found by.** An independent tester (a model).

**How it showed.** The owner added a witness of the vendor after the last `vendor propose`. Audits and `policy show` then listed no pending plan, authority or vendor key.

**Cause.** The service proposal no longer fitted the roster, and that error discarded the whole list. An invalid service proposal did the same, so a leaked vendor key could hide its successor.

**Fix.** Both are left out of the list, the invalid one with a warning. `fleet proposals` shows the outdated one as `not-proposed`, because the owner cannot accept it.

**Test.** `test_added_witness_hides_no_proposal_and_fails_no_fleet_proposal` and `test_invalid_service_proposal_hides_no_vendor_key` in `integration/test_stale_proposals.py`.

**Cost.** None.
