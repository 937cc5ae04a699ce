# A successor needed the vendor although the gate had the witnesses' keys

**Found by** the `admin` simulator, seed 13014663, as `healed-recover-fails`.

**How it showed.** One roster branch rotated the log key. After a restore of every party, another rotated all replica keys. The gate was then restored to the first branch.
The witnesses refused its successor as not endorsed, and `gate recover` named `vendor confirm-rosters`, which did end the wait.

**Cause.** [Only a key of its last roster](revoked_replica_key_endorses_successor.md) endorses a link at a witness. The replicas still had those keys, but signed only with the keys that their own chain lists.

**Fix.** If its chain supersedes a branch, a replica also tries its other keys, as it does at a shard. The witness's rule is unchanged.

**Test.** `keys-of-the-superseded-branch-endorse-the-successor` in `simulation/test_recovery_sequences.py`, whose steps failed without the fix.

**Cost.** On such a chain, one more request for each of those keys if a witness refuses the others. Nobody has run this sequence on real processes.
