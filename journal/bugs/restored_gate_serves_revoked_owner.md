# A restored gate that reached no vendor obeyed a revoked owner's certificate

**Found by** a model that fixed [a related bug](restored_gate_serves_revoked_releaser.md).

**How it showed.** All replicas were restored from before `roster revoke-certificate owner`, while the witnesses and the shard were down. The old certificate stopped releases and read the policy.

**Cause.** Only the owner's requests skip the check for missed revocations, and the revocation was only in the data directory.

**Fix.** The command also writes `tls/revocations.json` for each of the site's nodes, as the operator's revocation does. A gate applies that file's minimum serial to the owner. The format is unchanged, so a replica of 0.5.0 loads and ignores it.

**Test.** The last step of `test_no_node_accepts_a_revoked_credential_again` in `integration/test_revoked_credentials.py`.

**Cost.** One more file to copy after that command.

## What stays open

The file may not have been copied, or the whole machine may be restored. `unit/gate/test_access.py` keeps the expected failure for that case, in which two promises conflict.
Compare a gate that was restored with no later revocation, and one that was restored from before a revocation. Both have the same disks, reach nobody, and get the same request with the same certificate.
The first must obey, because an owner's stop works without the vendor, so the second obeys too. A signature by the owner's key would tell them apart, but a stop must also work while that key is offline.
`gate recover` and an override read the policy in the same state. The effect is a stop, never a release, and the first answer of a witness quorum or the shard ends the access.
