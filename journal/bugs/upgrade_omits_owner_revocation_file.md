# An upgrade left an owner's revocation out of `tls/revocations.json`

**Found by.** An independent tester (a model).

**How it showed.** An owner's certificate was revoked under 0.5.0. After the documented upgrade, a restored gate that reached neither the witnesses nor the shard showed that certificate the policy.

**Cause.** Only a roster change of 0.6.0 writes the file, and no upgrade step made one. A node cannot write it, because its `tls/` is read-only.

**Fix.** An upgrade step repeats the revocation, and copies the file.

**Test.** No new one, because no code changed. On real processes, the certificate was served without that step, and refused after it.

**Cost.** One step for a site that has revoked that certificate.
