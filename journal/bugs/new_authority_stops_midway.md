# A new authority was lost halfway

**Found by** an independent tester (a model). 0.3.0 stops at the same file.

**Symptom.** With `owner/tls/` moved away, `site renew-certificates --new-authority` overwrote the TLS files of the nodes and exited with
2. Later renewals exited with 0 and skipped the nodes, whose authority was never stored.

**Cause.** Each certificate was read just before it was replaced, and the authority is stored last.

**Fix.** All certificates are read first. The error names the missing file, and nothing changes.

**Test.** `test_authority_replacement_changes_nothing_if_a_certificate_is_missing` in `tests/unit/provision/test_configured_tls.py`.

**Cost.** None. The owner must still copy the certificate back.
