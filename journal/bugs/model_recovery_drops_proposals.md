# `model recover` dropped pending service proposals

**Found by** an independent tester (a model).

**How it showed.** The command exited with 0, and the owner could no longer accept a proposed move.

**Cause.** The model log keeps proposals in replicated settings, which its mirror does not hold.

**Fix.** `vendor propose` keeps copies in the registry, with the digests of the proposals that they replaced. `model recover`, `vendor propose` and `fleet proposals` publish a copy again if the model log has no proposal for its site, and `model recover` also if it has a replaced one. Putting proposals in the log would have changed a format that auditors of 0.3.0 read.

**Test.** `test_owner_sees_proposals_in_policy_audits_and_events_until_they_are_accepted`.

**Cost.** New files, `proposals/services-N.json`. Proposals of 0.3.0 have no copy until `vendor propose` runs again.
