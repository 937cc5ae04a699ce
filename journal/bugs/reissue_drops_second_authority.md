# A new certificate removed a second authority

**Found by.** An independent tester (a model).

**How it showed.** `roster revoke-certificate owner` reduced the owner's `ca.pem` to the built-in authority. The owner could then reach no replica, so nothing was revoked and `policy pause` failed.

**Cause.** Every issue rewrote `ca_file`.

**Fix.** A file that already holds the issuing authority stays. `--new-authority` still replaces it.

**Test.** `test_reissued_certificates_keep_a_second_authority_and_other_hosts`.

**Cost.** None.
