# A replacement lost the host name that a move had kept

**Found by.** An independent tester (a model).

**How it showed.** Model log replicas moved with `--allow-direct-sites` and were later replaced. Every direct site's audit was then `incomplete`.

**Cause.** The new certificate named only the current host.

**Fix.** It keeps the hosts of the built-in certificate that it replaces.

**Test.** `test_reissued_certificates_keep_a_second_authority_and_other_hosts`.

**Cost.** None.
