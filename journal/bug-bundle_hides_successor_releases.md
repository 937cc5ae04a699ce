# A bundle could hide a successor log

**Found by.** An independent tester (a model).

**How it showed.** The holder of the auditor's key sealed an old bundle with new cosignatures. It verified with a current `witnessed_at`, without the
successor's releases.

**Cause.** `/v1/report` cosigned the last checkpoint of an ended generation with the present time.

**Fix.** A witness reports an ended generation with its stored cosignature.

**Test.** `tests/unit/witness/test_service.py`, in the test of a successor log.
`test_renewed_cosignatures_of_an_ended_log_cannot_hide_its_successor` is expected to fail.

**Cost.** None. A quorum of witnesses of 0.3.0 still renews those cosignatures, and so does a standard witness until its operator removes the ended
log.
