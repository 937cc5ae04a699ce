# An expiring intermediate certificate was not reported

**Found by.** An independent tester (a model).

**How it showed.** `site doctor` and the expiry metric said a year, for an intermediate that expired the next day.

**Cause.** Both read only the file's first certificate.

**Fix.** Both use the earliest expiry in the file.

**Test.** `test_expiry_is_that_of_the_first_certificate_of_the_chain_to_expire` in `tests/integration/test_own_authority.py`.

**Cost.** None.
