# `model recover` never ended without witnesses once the shard had restarted

**Found by.** An independent tester (a model).

**How it showed.** The witnesses were lost, the model log lost its disks, and the first shard restarted. Every `model recover` exited with 75 and advised `model recover`, and the override exited with 3.

**Cause.** A restarted shard serves its mirror only once the witnesses or the operator have confirmed the rosters. `model recover` first asked the model log for them through a client that needs vouchers, which a halted log cannot give.

**Fix.** It asks without vouchers, and again each second, because the refill extends the chain. If the archive's later witnessed links revoke a key of the log's chain, it confirms those too.

**Test.** `test_model_log_is_refilled_without_witnesses_from_a_restarted_shard` in `integration/test_witness_quorums.py`.

**Cost.** None.
