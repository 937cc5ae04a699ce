# A timeout names no server

**Found by.** An independent tester (a model).

**How it showed.** A merge said only "did not finish within 20 s". So did other commands of the operator, `model pull`, and the audits within `site close` and the owner's commands.
An owner's command that waited for a hung witness or shard named only the gate's replicas.

**Cause.** Each of these timeouts cancelled the requests that knew the cause.

**Fix.** `limit_operation` replaces them. It lists each server whose request is overdue or has just failed.
The leader of a gate or of the model log keeps the same list of its own requests, and the owner's or operator's command reads it just before its timeout.

**Test.** `tests/unit/transport/test_awaited_servers.py` and `test_timeout_names_the_servers_that_the_leader_awaits` in `tests/simulation/test_hung_servers.py` fail without the fix.

**Cost.** One more endpoint, `/v1/awaited-servers`. A leader of 0.5.0 lacks it, and the message is then the old one.
