# `fleet proposals` showed an approved plan as pending

**Found by.** An independent tester (a model).

**How it showed.** A site that had approved a plan with a new unit looked like one that had not answered, until its next period.

**Cause.** A shard reported only the plan in force at the last entry.

**Fix.** It reports the plan in force at its own time, and the pending one. The report says `accepted, from the next period`.

**Test.** `integration/test_pending_limits.py`: `test_proposal_is_compared_with_the_last_approved_plan`.

**Cost.** `/v1/window-status` has `next_plan_sha256` for a request with `egressgate-next-plans`, because an operator of 0.5.0 rejects the field.
