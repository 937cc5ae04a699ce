# The model log answered a replaced replica's certificate

**Found by** an independent tester (a model).

**How it showed.** After the manual's action for a leaked model log replica, its certificate still read the group's availability and record index at `/v1/check-stop` and `/v1/confirm-copy`.

**Cause.** Only the peer port, and a gate's HTTP port, compared a replica's serial with the roster.

**Fix.** The model log uses the gate's check.

**Test.** `test_model_log_refuses_the_certificate_of_a_replaced_replica` in `tests/integration/test_revoked_credentials.py`, which fails without the fix.

**Cost.** None.
