# A replacement under another authority never joined

**Found by.** An independent tester (a model).

**How it showed.** In a site with its own certificate authority, `roster replace-replica` exited with 0 and said to start the new replica,
which connected to no peer.

**Cause.** The new directory always got the built-in authority's `ca.pem` and certificate.

**Fix.** If the administrator's `ca_file` lacks the built-in authority, the replica gets that file, and the command names the subject to
issue. The built-in certificate stays until then, because other commands read its serial.

**Test.** `test_replacement_trusts_the_authority_of_the_owner`.

**Cost.** The results of roster changes have a new field, `needs_certificate`.
