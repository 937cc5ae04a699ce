# A mounted certificate file blocked its revocation

**Found by** an independent tester (a model). It was a regression of the fix for `rotation_ignores_configured_paths`; 0.3.0 passes.

**Symptom.** If `[tls]` in `owner.toml` named files that were mounted read-only one by one, `roster revoke-certificate owner` and `site
renew-certificates` exited with 2: "Device or resource busy".

**Cause.** Only the directory was checked for write access, and a mount point cannot be replaced.

**Fix.** A certificate on a read-only mount also counts as read-only, so only `owner/tls/` changes. A file that is mounted writable is not
detected; that case was not tried.

**Test.** `test_read_only_mount_of_one_file_is_left_unchanged` in `tests/unit/provision/test_configured_tls.py`.

**Cost.** None.
