# Another server at a retired gate's address ended every audit

**Found by.** An independent tester (a model).

**How it showed.** An unrelated HTTPS server answered at the addresses of a closed site's gates. Every audit exited with 2 and gave no report.

**Cause.** A refused server certificate was always a configuration error, and was raised before the audit found that it needed no gate.

**Fix.** Once the state directory has a closed site's final findings, a foreign certificate counts as no answer. A gate that refuses the auditor's own
certificate is still an error, because that gate is running.

**Test.** `tests/unit/audit/test_retired_gates.py`: `test_only_a_closed_site_tolerates_a_foreign_server_at_the_gate_urls`. It failed without the fix.

**Cost.** None.
