# A TLS file that was a writable mount point stopped a revocation

**Found by.** An independent tester (a model).

**How it showed.** With `[tls]` naming writable bind mounts, `site renew-certificates` and `roster revoke-certificate owner` exited with 2, "Device or resource busy". 0.3.0 passed.

**Cause.** `list_tls_destinations` left out only read-only files, but no rename replaces a mount point. It also did not look at the key's file.

**Fix.** A mount point counts as read-only, so the commands write `owner/tls/`, as 0.3.0 does. A reissue checks the key's file too. Writing in place was
rejected, because a crash would leave a cut key or certificate.

**Test.** `test_writable_mount_of_one_file_is_left_unchanged`, with a mocked mount table. The tester's script passes with real mounts.

**Cost.** The owner updates mounted files from `owner/tls/`.
