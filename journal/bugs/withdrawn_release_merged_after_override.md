# A withdrawn release was merged after a witness override

**Found by.** An independent tester (a model).

**How it showed.** A site overrode its witnesses and withdrew. The shard was restored to before both, and a merge used the releases without a warning.

**Cause.** The merge asked the witnesses of the restored mirror's roster, which never see an override.

**Fix.** The model log [stores the withdrawal's position](failed_merge_logs_withdrawn_release.md), whatever the witnesses are. Asking every witness group about every site
would also cover owners of 0.3.0, but multiplies the requests by the number of groups, and all origins that a witness does not know share one rate limit.

The same tester noted that a change of the model log's witnesses left the former group's sites unchecked. A merge now asks its former witnesses too, without waiting for them.

**Test.** `test_withdrawal_binds_if_neither_the_mirror_nor_a_vendor_witness_has_it` in `tests/unit/aggregator/test_withdrawal_positions.py`, and
`test_former_witnesses_of_the_model_log_are_asked_but_not_awaited` in `tests/unit/aggregator/test_mirror_lag.py`.

**Cost.** None beyond that of the stored position.

**Review.** An independent tester (a model) saw the test of former witnesses fail without the fix. It did not cover reading them from the roster chain,
which `test_override_follows_an_unwitnessed_roster_of_the_model_log` now asserts.
