# Added witnesses distrusted the vendor's own authority

**Found by.** An independent tester (a model).

**How it showed.** A new witness group got its certificates from the vendor's own authority. Its witnesses could not catch up from each other, so none of its sites could release.

**Cause.** Witnesses call their peers with `outbound-ca.pem`, which was copied from `log/` and had only the authorities known at `vendor init`.

**Fix.** `add-witness-group` and `add-shard` append the operator's `tls.ca_file`, which is also what an enrolment tells sites to trust.

**Test.** `test_added_vendor_nodes_trust_the_authority_of_the_operator` in `tests/unit/provision/test_addresses.py`.

**Cost.** None.
