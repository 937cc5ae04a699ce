# An emptied model log said that the vendor has no proposal

**Found by.** An independent tester (a model), once, [under load](load-check-0.4.0.md). It was then reproduced on real processes of 0.3.0.

**How it showed.** The model log lost every disk after a merge and a proposal. Until `model recover`, `accept-proposal` exited with 2: "the vendor has no service proposal".

**Cause.** Reads of proposals confirmed the leader, but not that its log was complete.

**Fix.** A site's and the operator's reads of proposals make the check of [the list of versions](bug-restored_model_log_serves_old_version.md). `accept-proposal` then exits with 75 and names
`model recover`, and `policy show` reports the proposals as unknown. The other reads were left unchanged after reading their code: a merge lists the versions before it reads withdrawal positions or a report,
and heads, lineage and models need a witnessed checkpoint, which an emptied log lacks.

**Still open.** Proposals are outside the tree, so nothing shows their loss if no entry was lost with them, or once the refill has ended and `model recover` has not yet published them again.
Such a log looks like a rebooted one, and refusing there would make every reboot need `model recover`. The error now says only that the model log holds no proposal, and names that command.

**Test.** `test_emptied_log_answers_no_proposal_read_before_its_refill` in `tests/simulation/test_model_recovery.py`. `test_emptied_log_without_versions_answers_no_proposal_read` is expected to fail.

**Cost.** After most of the model log's replicas reboot, proposals are unknown until its rollback check passes. No format changes. Speed was not measured.
