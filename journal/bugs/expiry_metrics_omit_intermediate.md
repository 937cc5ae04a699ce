# The expiry metrics omitted an intermediate authority

**Found by.** An independent tester (a model).

**How it showed.** With an intermediate that expired in 2 days, the metrics of a gate, the releaser and the auditor said 365.

**Cause.** Four places computed the expiry, each from other certificates.

**Fix.** All four call `read_expiry_time`, which covers the certificate file and its issuer in `ca_file`.

**Test.** `test_expiry_of_the_issuer_is_not_hidden_by_another_authority`.

**Cost.** None.
