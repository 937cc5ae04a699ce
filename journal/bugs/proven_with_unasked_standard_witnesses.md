# Standard witnesses counted without being asked

**Found by.** An independent tester (a model).

**How it showed.** A restored gate lacked an acknowledged release that all its standard witnesses had cosigned, and the audit was `proven`.

**Cause.** Such a witness has no `/v1/report`, so it was added to the quorum unasked.

**Fix.** The auditor submits its verified checkpoint to `add-checkpoint`, with that size as the old one, which cannot extend the witness's tree. A
cosignature confirms the copy. A 409 states another size, and counts only once the copy covers it, for which the audit waits as it does after a
report. The monitoring endpoint was not used, because a roster names only the URL for submissions.

**Test.** `tests/unit/audit/test_verdicts.py`: `test_standard_witnesses_must_confirm_the_copy`,
`test_release_during_an_audit_with_standard_witnesses_is_read`.

**Cost.** The auditor must reach standard witnesses, and sends each one request for each comparison.
