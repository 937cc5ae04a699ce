# A revoked operator's forged move blocked `gate recover`

**Found by.** An independent tester (a model).

**How it showed.** A leaked operator's certificate stored an enrolment with a wrong signature as a site's move. After the revocation, every `gate recover` of that site exited with 75.

**Cause.** The model log stored moves unverified, and the owner took an invalid one for a failure to read the model log. An invalid service proposal had the same effect.

**Fix.** The model log stores only enrolments that the vendor has signed and still admits, without other signatures. The owner ignores a move or a proposal that no roster of the site could have.

**Test.** `integration/test_forged_moves.py`, and `test_former_vendor_keys_service_proposal_blocks_nothing` in `integration/test_leak_responses.py`.

**Cost.** None. A validly signed move that never happened cannot be told from a lost one, so if its shard does not answer, `gate recover` asks for `--skip-former-shard`.
