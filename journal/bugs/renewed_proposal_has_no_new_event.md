# A renewed proposal had no event, or a repeated ID

**Found by.** An independent tester (a model), as a lead.

**How it showed.** In a unit test, the proposals A, B, A gave A the same event ID twice, so a SIEM would drop the second. A, none, A gave no second event.

**Cause.** The ID changed only with the policy. The cursor forgot an ended proposal, but was stored only with a later event.

**Fix.** A further event of one proposal has its count in the ID, and a changed cursor is always stored.

**Test.** `test_renewed_proposal_has_an_event_with_a_new_id`.

**Cost.** One number in the cursor for each proposal.
