# A renewal overwrote a revocation's certificate

**Found by.** An independent tester (a model).

**How it showed.** `site renew-certificates` beside `roster revoke-certificate` sometimes left a certificate that did not match its key.

**Cause.** Renewals took no lock. Roster changes took the archive's, and moves the directory's, so those did not exclude each other either.

**Fix.** Renewals, a new authority, roster changes and `roster cancel` take the directory's lock. A stop takes none.

**Test.** `test_renewal_waits_for_a_revocation` in `tests/integration/test_interrupted_commands.py`.

**Cost.** These commands wait for one another.
