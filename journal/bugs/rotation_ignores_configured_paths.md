# Roster changes ignored the paths in owner.toml

**Found by** an independent tester (a model).

**Symptom.** With `key_directory` or `[tls]` outside the default directories, `roster rotate-key owner` and `revoke-certificate owner`
exited with 0, and no later command could sign or connect.

**Cause.** `Organisation` wrote the new files to fixed paths.

**Fix.** `load_site` gives `Organisation` the configured paths. `site renew-certificates` and `vendor renew-certificates` had the same
mistake, and use `[tls]` too. `--new-authority` keeps to the default directory, because it overwrites `ca_file`, which other programs may
read. The releaser's and the auditor's new files are still copied from the default directories, as documented.

**Test.** `test_owner_credentials_are_replaced_at_their_configured_paths` in `tests/integration/test_certificate_revocation.py`.

**Cost.** `key_directory` must be writable for a new key. The fix caused two bugs, `configured_tls_copy_diverges` and
`rotation_deletes_shared_owner_key`.
