# A plan proposal was lost with a shard's disks

**Found by** an independent tester (a model).

**How it showed.** After every replica was emptied and refilled, `policy review-proposal` found nothing.

**Cause.** Gates refill their own logs, and nothing else held the proposal.

**Fix.** `plan propose` keeps a copy in the registry. Merges and the `fleet` commands already read each shard's inventory, and now give the newest proposal to a shard that lacks it, as `vendor rebuild-registry` does.

**Test.** `test_owner_sees_proposals_in_policy_audits_and_events_until_they_are_accepted`.

**Cost.** A new file, `proposals/plan.json`. A proposal of 0.3.0 has no copy, so only another shard can restore it.
