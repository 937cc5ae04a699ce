# A recovery omits a withdrawal that only the model log holds

**Found by.** A developer (a model), from an open lead. The test reproduced it.

**How it showed.** The gate, its shard, its witnesses and the owner's archive were restored to before a withdrawal, and the auditor had no state. `gate recover` succeeded, the gate sent a withdrawn window, and the audit was proven. The merge deferred the site, and named the command to repeat.

**Cause.** Only a merge compares the model log's withdrawals with the site's log.

**Fix.** The model log serves a site its own unread withdrawals, at `/v1/site-withdrawals`. Before a recovery without a successor finishes, it compares them with the gate's. If one is missing, it stops releases and prints the command that repeats it. A successor closes every earlier window, and the check of merged entries detects a lost withdrawal that a version has read.

The recovery does not repeat the withdrawal itself. The model log stores the range without the owner's signature, so a vendor could otherwise have the owner sign any withdrawal or erasure.

**Cost.** Two more requests to the model log in each recovery, and one read of the gate's log if a withdrawal is unread. A false list stops releases until `policy resume`. The gate still sends those windows if the owner resumes without the repetition, or if the comparison did not run: after `--skip-model-log`, without the auditor's key, or after a failed request, which is a warning so that a model log of 0.5.0 blocks no recovery. Merges defer the site in those cases.

A model log of 0.5.0 [delays the command](old_model_log_delays_recovery.md).

**Test.** `simulation/test_registered_withdrawals.py`. Its release before the recovery is expected to fail. A second model found the moved test, and that of [the catalog's address](import_origin_omits_catalog_address.md), stricter than their former forms.
