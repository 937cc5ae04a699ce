# Without the auditor's key, a successor omitted merged entries

**Found by.** An independent tester (a model).

**How it showed.** The gate and the shard were restored from `node backup`, and the witnesses were emptied. `gate recover` warned that it could not read the usage, started a successor, and exited with 0. Every later audit accused the vendor.

**Cause.** The wait for that key applied only to a recovery without a successor.

**Fix.** For a gate that was restored from `node backup`, the command exits with 75 before the successor, unless it has `--skip-model-log`.

**Test.** `simulation/test_merged_entries.py`: `test_restored_gate_starts_no_successor_while_the_auditor_key_is_missing`. It failed without the fix.

**Cost.** Such a recovery needs the auditor's key or the option. A gate that was emptied or restored from disk snapshots still only warns, and `test_audit_is_proven_after_a_successor_that_could_not_read_the_usage` is expected to fail.
Two fixes for that were rejected on paper. Refusing every successor would send each owner without that key to `--skip-model-log`, which also skips the search for a lost move.
A later entry that names the tree would let the owner's certificate alone use up a lifetime cap, because no witness has signed that tree.
