# A revoked operator's version took a later merge's label

**Found by.** A lead of an independent tester (a model), which a developer (a model) reproduced.

**How it showed.** A leaked operator's certificate merged under next week's label. After the revocation and the revert, that week's merge exited with 0 and added no version.

**Cause.** A merge with a known label is a repeat, and returns that label's version.

**Fix.** It exits with 2, and asks for another label, if that version is reverted and precedes a revocation of the operator's certificate. The ledger requires unique labels, so the label cannot be freed.

**Test.** `test_merge_is_no_repeat_of_a_revoked_operators_reverted_version` in `integration/test_leak_responses.py`.

**Cost.** A scheduled merge fails in each such week, until it is run with another label.
