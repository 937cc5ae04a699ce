# Outbound connections without `ca_file` could have no roots

**Found by.** An independent tester (a model), as a lead.

**How it showed.** With OpenSSL's compiled-in paths absent, as in a relocated Python, the outbound context trusted nothing. Generated
configurations always set `ca_file`.

**Cause.** Only those paths were read.

**Fix.** Outbound connections use the object stores' reader of the system's roots, which is now `transport/system_roots.py`.

**Test.** `test_outbound_context_has_the_system_roots_without_openssl_paths`.

**Cost.** Without `ca_file`, every root is parsed twice at the start.
