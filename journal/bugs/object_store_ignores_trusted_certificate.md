# Object stores ignored a system root with trust settings

**Found by.** An independent tester (a model), as a lead.

**How it showed.** `read_system_roots`, which supplies the store's client, omitted every `TRUSTED CERTIFICATE`.

**Cause.** Only OpenSSL reads that form, and the client does not use OpenSSL.

**Fix.** Such a root is passed on without its settings, unless they reject servers or list only other purposes.

**Test.** `test_trusted_certificate_is_a_root_if_its_settings_allow_servers`.

**Cost.** Not measured.
