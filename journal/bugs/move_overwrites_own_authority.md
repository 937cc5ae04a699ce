# A move replaced the TLS files of another authority

**Found by.** An independent tester (a model).

**How it showed.** `node move` exited with 0, and the moved replica never rejoined its group.

**Cause.** It issued the key, the certificate and `ca.pem` from the built-in authority, whichever had issued the former ones.

**Fix.** It keeps another authority's files and their paths, and prints the new certificate as the first step (`needs_certificate`).

**Test.** `test_move_keeps_the_tls_files_of_another_authority` in `tests/unit/provision/test_addresses.py`.

**Cost.** None.
