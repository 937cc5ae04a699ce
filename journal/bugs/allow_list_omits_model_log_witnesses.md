# The allow-list lacked the model log's witnesses

**Found by** an independent tester (a model).

**Symptom.** Behind the printed allow-list, a site outside witness group 0 passed `site doctor`, while every audit and `model pull` exited
with 75.

**Cause.** `site doctor` listed only the witnesses of the site's own roster.

**Fix.** It reads the model log's roster with the auditor's settings, and lists and probes those witnesses at the URLs that an audit uses.
While the model log is unreachable, it warns that the list may be incomplete.

**Test.** `test_allow_list_has_the_witnesses_of_the_model_log` in `tests/integration/test_deployment_changes.py`.

**Cost.** One more request with `owner.toml` or `auditor.toml`, with a timeout of 5 s.
