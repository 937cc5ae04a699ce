# A healthy audit warned of a standard witness

**Found by.** An independent tester (a model), as a lead.

**How it showed.** One of 133 healthy audits warned of `witness-report`. A release that has reached one of four standard witnesses reproduces
such a warning; whether that was the tester's case is unknown.

**Cause.** An audit waited for the size that standard witnesses claimed only if it had no quorum without them.

**Fix.** It also waits 0.5 s for the largest claim. The claim is unsigned, so the full timeout would let one witness delay every audit by 10 s.

**Test.** `test_release_during_an_audit_with_standard_witnesses_is_read` and `test_standard_witness_that_stays_ahead_is_a_warning`.

**Cost.** That wait, in each audit while a standard witness stays ahead. A checkpoint that takes longer still gives the warning.
