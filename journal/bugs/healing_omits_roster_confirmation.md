# The simulator's healing omitted `vendor confirm-rosters`

**Found by.** Seeds 12009547 and 12009718 of the `admin` simulator, as `healed-recover-fails`.

**How it showed.** `gate recover` failed after each of these sequences, and its error named `vendor confirm-rosters`:

- The site moved, its witnesses were destroyed, and the gate and the new shard were emptied. The model log could not confirm the roster with the auditor's key.
- Every replica key was rotated, the site moved, and the gate, the witnesses and both shards were emptied. The witnesses then knew only the first roster, which neither names the new shard nor shares a key with one that does.

**Cause.** The test was wrong. No service had evidence of those rosters, so only the owner's signature remained, which could be a thief's.
The error and [the runbook](../../docs/runbooks.md#the-vendor-cannot-confirm-a-roster) prescribe the operator's confirmation, and healing did not run it.

**Fix.** Healing runs it in these two states, if a shard was restored and the error is that one. Every check is unchanged, and the product is too.

**Test.** `simulation/test_recovery_sequences.py`: the two sequences that begin with `vendor-confirms`. Both failed without that step.

**Cost.** None.
