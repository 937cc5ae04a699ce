# A gate kept connections that the vendor's former authority had certified

**Found by.** An independent tester (a model).

**How it showed.** After all four steps of the authority's replacement, the next three deliveries still went to a server of the former authority.

**Cause.** A reload compared only `tls.ca_file`, and closed no outbound connection. Those have no idle timeout. `audit --watch` and an open releaser had the
same gap.

**Fix.** A pool sends no request on a connection that began before an authority was removed ([the rule](pending_handshake_outlives_authority.md)).

**Test.** `unit/transport/test_certificate_reload.py::test_client_sends_nothing_on_an_open_connection_of_a_removed_authority`, which fails without the fix.

**Cost.** One handshake for each server after such a reload.
