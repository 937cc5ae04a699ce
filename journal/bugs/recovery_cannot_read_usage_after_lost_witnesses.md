# With lost witnesses, a restarted model log refused the read that a recovery needs

**Found by.** An independent tester (a model).

**How it showed.** The gate and the shard were restored to before a merged release, and the witnesses were gone. The model log waited for an override, and the override for the recovery. With `--skip-model-log`, every later audit was `violated`.

**Cause.** A restarted model log [asks the witnesses](restored_vendor_serves_revoked_key.md) before a key's first read. Unlike a shard, it took no confirmation from the operator.

**Fix.** `vendor confirm-rosters` also sends the chain to each replica of the model log, which then serves that roster's keys while the witnesses are silent. The refusal names the command.

**Test.** `simulation/test_merged_entries.py`: `test_operator_confirms_a_reader_to_a_restarted_model_log_without_witnesses`. It failed without the fix.

**Cost.** One more endpoint of the model log. The command warns of each replica that is down or runs 0.5.0.
