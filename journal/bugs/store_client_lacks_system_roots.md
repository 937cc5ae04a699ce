# The store client lacked the operating system's authorities

**Found by.** An independent tester (a model).

**How it showed.** Under a conda Python, or one whose compiled-in OpenSSL paths are absent, no day could be read from a store that the
operating system trusts. One invalid certificate in the system's directory failed the client with "builder error". Version 0.3.0 read the
day in all three cases.

**Cause.** [The fix for `SSL_CERT_FILE`](store_client_obeys_environment.md) passed only the files at those paths, as explicit roots, of
which the client accepts all or none.

**Fix.** The bundles of Debian, Red Hat and SUSE are added, and a system certificate that OpenSSL cannot parse is omitted. Only Debian's
path was tried.

**Test.** `test_system_bundle_is_trusted_without_openssl_paths`.

**Cost.** Building a process's first clients took 57 ms instead of 24 ms, and later ones 10 ms instead of 20 ms (one run each).
