# A site with a former model log URL was shown as `accepted`

**Found by** an independent tester (a model).

**How it showed.** A model log replica moved while the registry lacked the site, or moved to another port with another authority's certificate.
After `vendor propose`, `fleet proposals` showed `accepted`, although the auditor had the former URL.

**Cause.** The fix of `accepted_proposal_of_0_3_0_is_unknown` relied on host names that neither move adds. It read `tls/` even if `node.toml` named another certificate,
and ignored the first URLs that the vendor's record holds.

**Fix.** It reads the certificate that `node.toml` names, and recorded URLs take precedence. A vendor that an earlier release created has none,
so a move now records that they are unknown.

**Still open** for a move that 0.3.0 made while the registry listed no direct site. It leaves the same files as a move before the first enrolment, which
[must show `accepted`](accepted_proposal_of_0_3_0_is_unknown.md).

**Test.** `test_move_that_adds_no_host_name_is_detected`.
`test_move_of_a_vendor_of_0_3_0_is_detected_if_its_registry_lacked_the_site`, whose case of a move by 0.3.0 is expected to fail.

**Cost.** Speed: not measured.
