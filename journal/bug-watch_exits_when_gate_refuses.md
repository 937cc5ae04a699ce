# A refusal ended a watch

**Found by.** An independent tester (a model).

**How it showed.** After `roster revoke-certificate auditor`, the watch exited before SIGHUP could give it the new certificate. Its last verdict
stayed `proven`.

**Cause.** A refusal was always treated as a configuration error.

**Fix.** After the watch's first comparison, it counts as an outage of the gate.

**Test.** `tests/unit/audit/test_watch.py`: `test_running_watch_is_incomplete_while_the_gate_refuses_it`.

**Cost.** None.
