# A model log of 0.5.0 delays each `gate recover`

**Found by.** An independent tester (a model). [The read of registered withdrawals](recovery_omits_registered_withdrawal.md) caused it.

**How it shows.** A recovery takes 15.7 s instead of 0.7 s, exits with 0, and warns of an invalid signature. The vendor upgrades first, so that needs another order or a rollback.

**Cause.** 0.5.0 answers the new endpoint with an unsigned 404, which the signed client repeats until its deadline.

**Open.** No fix was tried. The read stays, because sending a withdrawn window was worse.

**Test.** `test_model_log_without_the_endpoint_delays_no_recovery` in `simulation/test_registered_withdrawals.py` is expected to fail.
