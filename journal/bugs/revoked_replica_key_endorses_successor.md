# An owner's key and a revoked key together replaced a log

**Found by** a model that reviewed [the second credential](../second-credential.md). The variants at the shard and at a rebooted witness were found while fixing it.

**How it showed.** After a replica was replaced, its old key and the owner's key gave the witnesses a successor that began at the roster before the replacement. With the same two keys, or a revoked auditor's key,
a superseding chain or a read grant read the shard's mirror. A witness that had rebooted without the replacement took the old key's endorsement of an ordinary link.

**Cause.** For a diverging chain, a witness and a shard trusted the keys of the last shared link, for the sake of a restored gate. A witness also judged a link before it had caught up.

**Fix.** Only a key of the last stored roster endorses anything, and a witness catches up first. On a diverging chain, a shard refuses a key that the stored branch revoked, and a delivery that no key of the stored roster signed,
unless that roster's witnesses hold the chain. A restored gate nearly always has such a key, if only in its checkpoint. Otherwise `vendor confirm-rosters` now accepts a chain that supersedes the stored one, which it used to refuse as a fork.
Each replica keeps that chain in memory, and shows it to the witnesses, until its first delivery replaces the stored branch.

**Test.** In `unit/witness/test_link_admission.py`, `test_replaced_replica_key_endorses_no_successor` (the former expected failure) and the two after it.
In `unit/aggregator/test_stolen_keys.py`, `test_revoked_keys_read_and_replace_no_branch_until_the_operator_confirms_it`. `integration/test_revoked_credentials.py` now tries a replica key and the log key at each witness, also after their restore.
`test_newest_roster_revokes_replaced_replica_keys` sent its fork under the revoked key; it now uses the new one, and expects the same error.

**Cost.** A gate that is restored on another branch, and has lost the log key and a majority of the replica keys of the stored one, needs the operator. After a reboot, a witness takes no new link until half of its peers answer, as for a checkpoint.
