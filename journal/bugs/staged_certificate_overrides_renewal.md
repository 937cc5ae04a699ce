# A leftover staged certificate overrode its renewal

**Found by.** An independent tester (a model).

**How it showed.** Only in a unit test: with `certificate.pem.next` beside a renewed `certificate.pem`, a server presented the former.

**Cause.** The staged file was preferred whenever it matched the key, and a renewal keeps the key.

**Fix.** The staged file is used only if `certificate_file` does not load with the key.

**Test.** `test_staged_certificate_does_not_override_its_renewal`.

**Cost.** None.
