# A refusal ended a watch

**Found by.** An independent tester (a model).

**How it showed.** After `roster revoke-certificate auditor`, the watch exited before SIGHUP could give it the new certificate. Its last verdict
stayed `proven`.

**Cause.** A refusal was always treated as a configuration error.

**Fix.** After the watch's first comparison, it counts as an outage of the gate. With that alone the watch stayed `incomplete`, because its open
connections still had the revoked certificate. So a client with a certificate now closes its idle connections to a server that answers 403.

**Test.** `tests/unit/audit/test_watch.py`: `test_running_watch_is_incomplete_while_the_gate_refuses_it`; `tests/unit/transport/test_http.py`:
`test_refused_client_presents_its_reloaded_certificate`.

**Cost.** One handshake after each refused request.
