# Two watches on stdout took each other's events

**Found by.** An independent tester (a model).

**How it showed.** Two watches with `--events -` and one state directory each missed releases.

**Cause.** A cursor is named after its path, which is `-` for every stdout.

**Fix.** The first watch locks that cursor, and a second exits with 2. A cursor for each pipe was rejected: a restarted service has a new pipe, and
would repeat the whole log. So a watch that runs while the service is down still continues the same stream.

**Test.** `tests/unit/audit/test_events.py`: `test_second_stream_on_stdout_is_refused_while_the_first_exists`.

**Cost.** A second concurrent watch needs `--events FILE` or its own state directory.
