# The store client obeyed proxy and certificate variables

**Found by.** An independent tester (a model).

**How it showed.** It trusted `SSL_CERT_FILE`, and connected through `HTTPS_PROXY`.

**Cause.** Those are the defaults of its HTTP library.

**Fix.** It gets OpenSSL's built-in roots explicitly, and an explicit proxy that excludes every host. Removing the variables from the
environment was rejected, because `OutcomeWriter` runs in other programs. A site that needs a proxy would have had no way left, so URLs take
`proxy_url`. botocore, google-auth and `az`, which carry no rows, still obey the variables.

**Test.** `test_only_the_url_selects_a_proxy` and `test_only_the_url_adds_an_authority`.

**Cost.** A site that relied on the variables must add `proxy_url` or `tls_ca_file_path`.
