# A connection outlived its authority if its handshake was pending

**Found by.** An independent tester (a model).

**How it showed.** A client opened a TCP connection, and sent its ClientHello only after `vendor distrust-authority` and SIGHUP. A certificate of the removed
authority then read a release and a model version.

**Cause.** A connection gets its TLS context when it is accepted, but the reload closed only connections that had finished their handshake. A peer link that had
not sent its first frame was missed too. If `outbound.ca_file` was invalid, the server's context was reloaded, but no connection was closed.

**Fix.** `ReloadableContext` itself notices a removed authority, and marks every context that it has replaced. A server, a peer link and a client each check
that mark before they use a connection. The outbound context is reloaded last.

**Test.** `unit/transport/test_certificate_reload.py`: `test_server_refuses_a_handshake_that_began_before_its_authority_was_removed` and
`test_peer_link_is_refused_if_its_authority_is_removed_before_its_hello`. Both fail without the fix.

**Cost.** A `ca_file` with a trust anchor that is no CA certificate ends its connections at every reload, because Python does not list such an anchor.
