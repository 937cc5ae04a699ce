# A reissue replaced a `ca.pem` that lacked the built-in authority

**Found by.** A model that reviewed an earlier fix.

**How it showed.** The owner had a built-in certificate, and trusted only the authority of the replicas. After `revoke-certificate owner`, it refused every replica, and `policy pause` exited with 2.

**Cause.** A reissue kept `ca.pem` only if that contained the issuer. `node move` shares the code.

**Fix.** Every reissue keeps the holder's `ca.pem`. Only `--new-authority` replaces it, together with every certificate, because it cannot know which authority leaked. A site with its own authority released after that command.

**Test.** `test_move_and_reissue_keep_a_ca_file_without_the_built_in_authority` in `tests/unit/provision/test_addresses.py`.

**Cost.** None.
