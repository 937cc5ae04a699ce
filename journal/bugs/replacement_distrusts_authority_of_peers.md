# A replacement did not trust its peers' authority

**Found by.** An independent tester (a model).

**How it showed.** The replicas had certificates of the site's own authority, and the owner a built-in one. `roster replace-replica` exited with 0, and the new replica never joined.

**Cause.** The replica got the administrator's `ca_file` only if the administrator's own certificate was external.

**Fix.** It always gets that file.

**Test.** `test_reissued_certificates_keep_a_second_authority_and_other_hosts`.

**Cost.** None.
