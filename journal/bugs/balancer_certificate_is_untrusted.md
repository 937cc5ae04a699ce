# write-balancer issued a certificate that no site trusted

**Found by** an independent tester (a model).

**Symptom.** With the vendor's own authority, sites that enrolled after `vendor write-balancer` could not release.

**Cause.** The command issued from the built-in authority and, unlike `vendor add-shard`, named no certificate to issue.

**Fix.** It has no key of the other authority, so it names the certificate to issue, on stderr, until that is installed.

**Test.** `test_write_balancer_names_the_certificate_that_an_external_authority_must_issue` in `tests/unit/provision/test_addresses.py`.

**Cost.** None.
