# A pending proposal was shown as accepted

**Found by** an independent tester (a model).

**How it showed.** After a model log replica moved, `fleet proposals` said `accepted` for a site whose owner had done nothing.

**Cause.** The command compared the proposed URLs of the model log with themselves. A site's are in `auditor.toml`, and no log records them.

**Fix.** `vendor propose` records whether a proposal changes the roster, and whether the site is known to have the URLs: they are the vendor's first ones, or those of a proposal that it accepted.
If neither holds, the state is `unknown`. It stays so after the owner accepts, because the two cases give the same log. Logging a roster without a change would tell them apart, but owners on 0.3.0 would not log one.

**Test.** `test_owner_sees_proposals_in_policy_audits_and_events_until_they_are_accepted`.

**Cost.** `vendor.json` has a new optional field. Proposals that 0.3.0 published have no record, so they are `pending` or `unknown`.
