# A request in the second of an owner key rotation was a violation

**Found by.** The `admin-erasure` simulator, seed 10004691.

**How it showed.** A replica offered an unwitnessed roster to the witnesses, and a restore lost that roster. The owner rotated the owner's key, and an audit read the journals.
The gate was then restored from the newer backup, whose journal has the offer. The next audit stored an `unjustified-send`.

**Cause.** [A retired key justifies no record that is dated after the rotation](retired_owner_key_justifies_send.md). Times are whole seconds, and the rule counted an equal time as later.

**Fix.** The record's time must be greater than the rotation's. A replica whose clock is ahead by more than the time between its offer and the rotation is still accused.

**Test.** `test_request_under_a_retired_key_that_a_restore_may_explain_is_named[same second]`, and `send-in-second-of-rotation` in `tests/simulation/test_recovery_timing.py`.
The test of a record after the rotation used the rotation's own second, and now uses the next one.

**Cost.** In a journal that never names the rotation, a retired key justifies records for up to one more second.
