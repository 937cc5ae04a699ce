# A system root with trust settings was ignored

**Found by.** An independent tester (a model).

**How it showed.** OpenSSL's directory had the vendor's authority as a `TRUSTED CERTIFICATE`. Without `ca_file`, an audit reached neither a witness quorum nor the shard,
and exited with 75. With 0.3.0 it exited with 0.

**Cause.** [The reader of the system's roots](outbound_roots_need_openssl_paths.md) replaced OpenSSL's loader, and reads only plain certificates.

**Fix.** Outbound connections use both.

**Test.** `test_outbound_context_has_a_system_root_with_trust_settings`.

**Cost.** Without `ca_file`, OpenSSL's bundle is parsed once more at the start; not measured.
