# Whether a site has the model log's present addresses

`fleet proposals` had two known bugs for a vendor that 0.3.0 created without a public URL.

**A wrong `accepted`.** The certificates in the vendor's directory were taken as proof that the model log had never moved. A move while the registry listed no site left no trace there.
Now only the recorded `first_model_log_urls` counts, and without it the state is `unknown`. This also makes some correct `accepted` states of such vendors `unknown`.

**An accepted proposal shown as `unknown`** cannot be fixed. These two histories leave the same proposal, roster chain and vendor directory:

1. The vendor moves a model log replica, and proposes shard B with the new addresses. The owner accepts.
2. The vendor proposes shard B, and the owner accepts. The vendor then moves the replica, and proposes the new addresses. The owner does nothing.

The only difference is `model_log_urls` in the site's `auditor.toml`. Reporting it would be a new outbound message that sites on 0.4.0 do not send.
`accepted` in the second history would let the vendor retire an address that is in use, so both are `unknown`, and `test_accepted_move_without_a_record` now expects that.

**Review.** An independent reviewer (a model) agreed that `unknown` is the only answer that the vendor's data supports, with two qualifications. The histories are the same only if the registry
lacks its copy of the proposal, whose `changes_roster` otherwise separates them. And a separating fact could exist: `accept-proposal` could send a signed acceptance. It would not cover earlier
acceptances or sites on 0.4.0, so the case is undecidable only for those, and merely unrecorded for later ones.
