# Audits stalled on forgotten connections

**Found by.** The history check under load, and reproduced by an independent tester (a model).

**How it showed.** With one vendor machine paused and the other connections dropped by a firewall, some audits took 7 s.

**Cause.** The paused server's kernel accepted a hedge's connection, which counted as an overload and postponed the repeat to a healthy server.

**Fix.** A lost attempt is no evidence of load; see [lost connections](../lost-connections.md). In three runs of the reproduction, all 45 audits were
proven in 1.5 s.

**Test.** `tests/unit/transport/test_calls.py`: `test_failed_server_does_not_hold_back_the_repeat_of_a_lost_request`, and
`tests/simulation/test_audit_steps.py`.

**Cost.** See that entry.
