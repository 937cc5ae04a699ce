# An upgrade left an owner's revocation out of `tls/revocations.json`

**Found by.** An independent tester (a model).

**How it showed.** An owner's certificate was revoked under 0.5.0. After the documented upgrade, a restored gate that reached neither the witnesses nor the shard showed that certificate the policy.

**Cause.** Only a roster change of 0.6.0 wrote the file, and nothing noticed its absence.

**Fix.** `site doctor`, which ends every upgrade, asks each running replica what its file revokes, and fails if that lacks the log's revocation. That also finds a file that was never copied.
`roster write-serials` writes the files from the log, so no second revocation is needed. The copy stays manual: a node's `tls/` is read-only, and a restore replaces everything that it can write.

**Test.** `integration/test_owner_revocation_file.py`.

**Cost.** `site doctor` fails between a revocation of the owner's certificate and the copy of the files.
