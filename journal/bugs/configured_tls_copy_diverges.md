# Certificate commands updated only the copy that `[tls]` names

**Found by** an independent tester (a model). It was a regression of the fix for `rotation_ignores_configured_paths`; 0.3.0 passes.

**Symptom.** After `roster revoke-certificate owner`, the documented copy of `owner/tls/` reinstalled the revoked certificate, and `policy
pause` exited with 2. `site renew-certificates` erased the private key from a PEM file that held both. With a read-only copy, it stopped
before the releaser's and the auditor's certificates. Run by root, it made a service account's copy unreadable for that account.

**Cause.** The commands wrote to the configured files instead of the default ones, and assumed that those are writable and separate.

**Fix.** `Organisation.list_tls_destinations` selects both, without a read-only copy or a default directory that was moved away. Both get
the same key. A renewal replaces only a file's first certificate, and keeps the file's owner and mode.
A reissue keeps the key in a combined file.

**Test.** `tests/unit/provision/test_configured_tls.py`.

**Cost.** The administrator updates a read-only copy by hand, as with 0.3.0. A reissued key and certificate are still readable only
for the user who ran the command.
