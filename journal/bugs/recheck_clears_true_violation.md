# An upgrade cleared a true violation that 0.3.0 had stored

**Found by.** An independent tester (a model), in the code.

**How it showed.** On the unit tests' site, 100,000 arbitrary bytes went to an unapproved URL, and the violation was stored as by 0.3.0. The journal lost the record,
and a later roster approved the URL. The next audit was `proven`. It was not tried on real processes.

**Cause.** The [recheck](upgraded_auditor_keeps_witness_move_violation.md) dropped the violation for its URL, and relied on the record to check the body.

**Fix.** The stored size must also be one that the endpoint needs. Nothing else of a lost record is stored.

**Still open.** A request with a valid body, or of that size if its record
is lost, is still cleared: a roster has no signing time, so it looks the same as one that was sent after the owner's approval and before the commit.

**Test.** `test_upgrade_checks_the_size_of_a_request_whose_record_is_lost`. `test_upgrade_keeps_a_violation_with_a_valid_body_or_size` is expected to fail.

**Cost.** None.

[Later fixed](../unverifiable-records.md): no stored violation is cleared, and no test of it is expected to fail.
