# A valid certificate was reported as invalid

**Found by.** An independent tester (a model).

**How it showed.** Under an authority without `keyUsage`, a lost connection made a charged release exit with 2, and `site doctor` failed.

**Cause.** After a lost connection a client checks its own certificate. It applied the Web PKI's rules for authorities, which are stricter than the handshake's.

**Fix.** The check requires only the basic constraints of an authority.

**Test.** `test_authority_without_key_usage_is_accepted_as_in_a_handshake` in `tests/integration/test_own_authority.py`.

**Cost.** None.
