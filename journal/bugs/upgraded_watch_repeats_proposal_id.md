# An upgraded watch repeated the ID of a proposal event

**Found by.** An independent tester (a model).

**How it showed.** A watch of 0.3.0 reported proposal A. After its upgrade, the proposals B and A gave A's first ID again.

**Cause.** A cursor of 0.3.0 has no count of events for a proposal.

**Fix.** Every ID now ends in the count, which no ID of 0.3.0 does. The first fix counted the proposals that the cursor lists, and missed one that 0.3.0 had forgotten.

**Test.** `test_proposal_in_a_cursor_of_0_3_0_is_renewed_with_a_new_id` and `test_proposal_that_a_cursor_of_0_3_0_lacks_is_renewed_with_a_new_id`. They now build
the IDs of 0.3.0 themselves.

**Cost.** A proposal event that 0.3.0 wrote just before a crash is repeated with another ID, if the next start is the upgrade.

An independent tester (a model) agreed that the changed tests are as strict.
