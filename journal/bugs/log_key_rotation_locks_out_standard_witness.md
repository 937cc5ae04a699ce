# A rotation of the log key locks out standard witnesses

**Found by.** An independent tester (a model).

**How it showed.** With a mandatory litewitness, `roster rotate-key log` exited with 0, and every later checkpoint got HTTP 403, so releases stopped. With optional ones, the roster tolerated fewer failures than it should.

**Cause.** A standard witness knows a log by its registered key. The handover's checkpoint also has the old key's signature, so it was cosigned.

**Fix.** If the log key changes, each standard witness counts as new. It is offered the last witnessed checkpoint with the new key's signature in place of the old one's, and its refusal keeps the roster out of the log.
The refusal and the text of `--prepare` name the key. A leader that lacks the new key first hands over to a member that has it.

**Test.** `test_log_key_rotation_waits_for_its_registration` in `tests/unit/gate/test_standard_witnesses.py` fails without the fix.

**Cost.** The rotation waits for each standard witness that refuses, even an optional one, and so does a roster that adds one. One that is down delays it only if the quorum needs it.
