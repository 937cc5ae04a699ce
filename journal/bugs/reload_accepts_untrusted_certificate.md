# A renewal overwrote the certificates of an organisation's own authority

**Found by.** An independent tester (a model).

**How it showed.** `renew-certificates` and SIGHUP reported success, and every client then refused the gate.

**Cause.** The renewal signed every certificate with the built-in authority.

**Fix.** It renews only what that authority issued, and fails if that is nothing. A reload still does not verify a certificate under the node's own `ca_file`, which need not hold the issuer that the node's clients trust.

**Test.** `test_commands_overwrite_no_certificate_of_another_authority` in `tests/integration/test_own_authority.py`.

**Cost.** None.
