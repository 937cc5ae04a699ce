# An invalid bind host failed only after the enrolment

**Found by.** An independent tester (a model).

**How it showed.** `site init --metrics-host 127.0.0.1:9464` succeeded, and `site join` then exited with 70. The vendor refused a newly initialised directory, because the name was enrolled with the first owner key. `vendor init` exited with 70 for an invalid host.

**Cause.** `NodeSettings` did not validate `listen_host` or `metrics_host`.

**Fix.** It parses both as a node does, before any file is written.

**Test.** `tests/unit/cli/test_main.py`.

**Cost.** None. A stored host that is now refused could not be written to a `node.toml`.
