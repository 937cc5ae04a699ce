# Whether a successor followed a bundle's last entry

Two sites have the same log, and their witnesses cosign it again a day later.

| Case | History | Right answer |
| --- | --- | --- |
| A | The site was idle | The bundle is complete up to `cosigned_at` |
| B | The owner started a successor with other witnesses, and the auditor sealed the old log | It is not |

The bundles have the same bytes, and an offline verifier has no other input. No signer in it can record the successor, because a successor must start while the old replicas and witnesses are lost.
A fresh signature by the owner would only be the site's word again, and would stop exports while that key is offline.

So a bundle claims completeness only up to `witnessed_at`, and both the text and the page say that a later successor is unknown. `cosigned_at` stays, because it does exclude
further entries of the same log. `test_bundle_claims_no_completeness_after_witnessed_at` runs case B.

An independent reviewer (a model) agrees. A bundle could add the shard's signed statement of its newest roster, but a successor can start on another shard while that one is skipped.
The model log's copy of the rosters is a setting, which no witness cosigns.
