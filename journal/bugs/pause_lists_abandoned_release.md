# `policy pause` listed releases that never leave

**Found** by an independent tester (a model), on real processes. 0.3.0 has it.

**Symptom.** A gate had diverged from its mirror, and `gate recover` had started a successor. `policy pause` then listed the predecessor's
undelivered release as one that would still leave.

**Cause.** The list included an ended generation's witnessed entries, but such a generation resends only entries that have a receipt.

**Fix.** The list covers only the newest generation.

**Test.** `check_diverged_log` in `tests/unit/gate/test_mirror_check.py`.

**Cost.** None in availability or formats. Speed was not measured.
