# The site's witness answered a revoked owner's certificate

**Found by.** An independent tester (a model).

**How it showed.** The certificate still got `/v1/build-info` and `/v1/outbound-authorities` from the witness: its version, and public certificates.

**Cause.** The witness checked only the role.

**Fix.** It applies its `tls/revocations.json`, which the manual now says to copy to it too. It cannot use a roster, because a certificate names no log, and a witness may hold several sites' logs.
`/v1/highest-serial` answers revoked certificates on purpose, as the page of endpoints says.

**Test.** `test_witness_refuses_a_revoked_owner_certificate` in `integration/test_owner_revocation_file.py`, which failed without the fix.

**Cost.** One more file to copy. Until then, the witness answers as before.
