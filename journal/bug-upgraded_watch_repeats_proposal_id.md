# An upgraded watch repeated the ID of a proposal event

**Found by.** An independent tester (a model).

**How it showed.** A watch of 0.3.0 reported proposal A. After its upgrade, the proposals B and A gave A's first ID again.

**Cause.** A cursor of 0.3.0 has no count of events for a proposal.

**Fix.** Each proposal that the cursor lists counts as at least one event. One that 0.3.0 had already forgotten left no record, and can still get its ID again.

**Test.** `test_proposal_in_a_cursor_of_0_3_0_is_renewed_with_a_new_id`.
`test_proposal_that_a_cursor_of_0_3_0_lacks_is_renewed_with_a_new_id` is expected to fail.

**Cost.** None.
