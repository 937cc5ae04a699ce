# An outage of a standard witness during a key rotation stopped the gate

**Found by.** An independent tester (a model).

**How it showed.** A mandatory standard witness was down for 4 s during `rotate-key log`. Neither the rotation nor any release finished afterwards.

**Cause.** The rollback check offers the last witnessed checkpoint to a standard witness. That checkpoint had the old key's signature, so the gate's own check before sending always refused it.

**Fix.** A checkpoint that the present keys did not sign is not offered. As for an emptied log, the witness's refusal of the next checkpoint shows a larger size.

**Test.** `test_log_key_rotation_resumes_after_an_outage_of_a_standard_witness` in `tests/unit/gate/test_recovery.py`.

**Cost.** None.
