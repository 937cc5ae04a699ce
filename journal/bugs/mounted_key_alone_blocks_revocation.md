# A mounted key beside the default certificate stopped a revocation

**Found by.** An independent tester (a model).

**How it showed.** With only `key_file` on a mount, `roster revoke-certificate owner --prepare` exited with 2, "Device or resource busy". 0.3.0 exited with 0.

**Cause.** `list_tls_destinations` returned the configured files for the default certificate before it checked the key.

**Fix.** It checks the key first, and then writes `owner/tls/`.

**Test.** `test_read_only_key_beside_the_default_certificate_is_left_unchanged`. The script of the tester passes with a real mount.

**Cost.** As in 0.3.0, the new certificate does not match the mounted key until the owner updates that from `owner/tls/`. Until then, every owner command that connects to the gate, even `policy pause`, exits with 2, "key values mismatch".
So does a first run without `--prepare`. The error says to copy `owner/tls/key.pem` to `key_file`, if that key matches the certificate.
