# An enrolment beside a rotation had the former key

**Found by** an independent tester (a model).

**How it showed.** `vendor enrol` ran during `vendor rotate-key`, and exited with 0. Every service refused its enrolment, and a repeat returned the same one.

**Cause.** The command read `operator.toml` and the key before it took the directory's lock.

**Fix.** It reads them under the lock, as the repair of the registry now does too.

**Test.** `test_enrolment_that_waits_for_a_rotation_has_the_new_key` in `tests/integration/test_leak_responses.py` fails without the fix.

**Cost.** None.
