# A revocation overwrote the certificate of an organisation's own authority

**Found by.** An independent tester (a model).

**How it showed.** `revoke-certificate owner` installed a certificate of the unused built-in authority. Nothing was revoked, and `policy pause` failed.

**Cause.** The command never checked who had issued the present certificate.

**Fix.** Such a certificate is kept. The first call records its serial and asks for a higher one, and the second logs the revocation. Accepting any serial above the roster's minimum was rejected: the leaked certificate may have one.

**Test.** `test_commands_overwrite_no_certificate_of_another_authority` in `tests/integration/test_own_authority.py`.

**Cost.** None.
