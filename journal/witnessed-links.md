# The vendor acts only on what witnesses hold

**Problem.** A shard and the model log believed any owner-signed roster link, and a former shard believed an erasure without a checkpoint. So one stolen key read or deleted a site's payloads,
and a cancelled link blocked the site, all without a trace in the log. [An earlier design](roster-delivery.md) had accepted that, because a thief can name its own witnesses.

**Rule.** Trust moves forward from link 0, one confirmed roster at a time, so only witnesses that a confirmed roster lists count. `api/link_confirmation.py` and `shard/link_rule.py` hold the rule,
and [the protocol](../docs/protocol.md#confirmed-links) specifies it. A later change added [a second credential](second-credential.md), and removed the exceptions for silent witnesses.

## Messages

| Message | Change |
| --- | --- |
| `/v1/add-roster`, and every request with links | None, so sites on 0.5.0 keep working. The service asks the witnesses itself, with the existing `/v1/report` |
| `/v1/add-erasure-proof` | New: a witnessed checkpoint and inclusion proofs. A gate sends it once all its replicas have the feature `erasure-proofs` |
| `/v1/add-erasure` | Always `upgrade-needed`. The gate repeats each erasure daily, so none is lost by waiting |
| `/v1/add-first-link` | New, for the operator. `vendor propose` stores link 0 on the proposed shard before anyone can read that enrolment |
| `egressgate-journal-version` | 3. An auditor of 0.5.0 would store a violation for a proof's record, so it is told to upgrade |

A successor repeats its commands with time 0. The notice's `start_time` was the sender's claim, and extended a replaced retention. The proof now includes the two entries at which the time leaves 0.

## Options

| Option | Result |
| --- | --- |
| A checkpoint and an inclusion proof in `/v1/add-roster` | Rejected on paper. Sites on 0.5.0 could not revoke, and a gate has none for the links of a lost generation |
| A list of the vendor's witnesses in each shard's configuration | Rejected on paper. Each replaced witness needs an edit on every shard, and a thief can name another group of the vendor |
| A witness quorum must hold the link | Rejected on paper. A mandatory witness is inside the site, and a standard one holds no roster. Holders in every quorum already exclude another link |
| Only the previous witnesses confirm an override | Rejected on paper: they are lost. The previous replica majority signs it instead, and former shards learn it from the present one |
| With silent witnesses, one former replica key proves an override | Tried. It failed the simulator's case in which all replica keys were rotated while the shard was down, and the witnesses were then destroyed |
| **With silent witnesses, the new ones must hold the chain** | Chosen. A shard reaches them only with a certificate that its `outbound.ca_file` admits |
| A recovery's reads need a confirmed key, without exception | Tried. Three cases of the tests and the simulator never recovered. Each exception in the protocol is for one of them |
| Any replica key of a request may read | Rejected on paper. The thief would list a replica key in place of an auditor's |

**What failed.** A shard first accepted a stored replica key for pages but not for heads. The gate's key selection then alternated between two keys, and the refill failed.
The shard's call to the witnesses also let the model log ask it too early, and refuse a real revocation after a restore. The model log now waits 0.5 s if it last saw another branch there.

## What remains

- A site's audit cannot tell a link that only the model log's witnesses hold from one that this log has yet to witness, so it reports neither.
- A stolen first owner key can [claim a shard that has lost every disk](bugs/owner_key_claims_lost_log.md#what-stays-open), with another link 0, before the gate refills it.
- A site's roster chooses the URLs to which a shard and the model log open a TLS connection. No request follows unless the certificate verifies, and no reply reaches the site.

## Leads that were tried

The tests are in `tests/unit/aggregator/test_stolen_keys.py`.

| Lead | Result |
| --- | --- |
| A rotated owner key regains a shard that refuses the site for its quota | Refuted. Links need no quota, and a diverging chain needs the newest owner key: `test_rotated_owner_key_replaces_no_link_that_precedes_its_entry` |
| After an override, a site over its quota cannot confirm a revocation | It fails closed, and names `vendor confirm-rosters`, which ends the wait: `test_revocation_after_an_undelivered_override_names_its_remedy` |
| A rotated owner key claims a proposed shard once the first witnesses and shard are retired | Refuted. That shard has link 0, and silence confirms no later one: `test_owner_key_alone_claims_no_empty_shard_while_the_witnesses_are_silent` |
| Offline roster signatures never expire | True, from reading: a roster has no time, and its format is fixed. It names its predecessor, so any other logged roster voids it, which the manual now says |

**Cost.** Shards need a route to the witnesses and to each other. A link that precedes its entry costs one round trip to the witnesses, or 2 s if they hang. A night without a roster change sends nothing more. Speed: not measured.
