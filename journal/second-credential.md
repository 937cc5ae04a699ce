# A roster link needs a second credential

**Problem.** The vendor acts on [links that witnesses hold](witnessed-links.md), but a witness stored any link that the owner's key had signed. While the witnesses were silent, a shard made three exceptions for recoveries,
and a thief could send the same bytes. So that one key [read and erased the vendor's copies](bugs/owner_key_posts_link_to_witnesses.md).

**Rule.** No service adopts a link until a second credential has signed for it: a replica key or the log key of a roster that the service already trusts, or the vendor's operator.
`witness/link_admission.py` and `shard/link_rule.py` hold the rule, and [the protocol](../docs/protocol.md#endorsed-links) specifies it.

| Was | Is |
| --- | --- |
| A witness stored any link | The gate signs `/v1/add-roster`. Otherwise a peer, the shard or the log's present witnesses must hold the link |
| With silent witnesses, any replica key of a request read the mirror | The gate tries its earlier keys, which stay until the shard has stored their revocation |
| A delivery counted if its own witnesses held its chain | One trusted replica key or log key must also have signed its checkpoint |
| An empty shard skipped silent rosters | The handovers of the delivery prove them. The shard keeps the pages of a longer chain in memory, so that a request can name them. The model log's deliveries prove no earlier link, so `model recover` confirms those |

## Gates of 0.5.0

Their `/v1/add-roster` is unsigned, and a checkpoint names no roster. But they always send a checkpoint, get 403, send the links, and repeat the checkpoint. The witness accepts the links of exactly that exchange.
A thief can start one only with a checkpoint that some witness or shard has shown, so the witness first asks whether one of those holds it without the link.
A later gate sends its links before the checkpoint, so no such exchange starts.

## Options

| Option | Result |
| --- | --- |
| Refuse every unsigned link | Rejected on paper. A site on 0.5.0 could not revoke, and would stop at its next roster |
| Any new checkpoint with the link's epoch endorses it | Rejected on paper. The epoch is an unsigned header, and a witness that was down accepts a public checkpoint as new |
| Rebuild the roster's entry, and find its hash in the consistency proof | Rejected on paper. The witness lacks the entry's time, and the proof has that leaf only for some sizes |
| The rule at the shard alone | Rejected on paper. The thief's link would still halt the gate, and `gate recover` would adopt it |
| An inclusion proof of the link | Rejected on paper. A recovery has none for the links of a lost generation |
| The operator confirms every override and successor | Rejected on paper. The log key nearly always survives, so the operator is the last resort only |

**What failed.** A witness without a chain first needed half of its peers before it stored one, so an override no longer reached half of a new group. The shard's chain now suffices.
On real processes, a site that had rotated every key could not change its witnesses while its shard was down. A joining witness now asks the present ones, as a shard does.
A gate that had fallen back on an earlier key kept it after the shard had stored its revocation, and the recovery failed with 403. It now tries its roster's key again.

## What remains

- If every witness of a group and the shard have lost their disks, [the first chain that arrives is accepted](bugs/owner_key_claims_lost_log.md).
- With a gate of 0.5.0, a thief can [delay a roster change](bugs/owner_key_contests_unsigned_link.md) until the upgrade, by sending a second link. It can win that exchange if the gate's own link is lost at that moment, or replay a checkpoint whose only holder has just gone silent.

Later, [revoked keys](bugs/revoked_replica_key_endorses_successor.md) stopped counting as a second credential.

**Cost.** A site needs `vendor confirm-rosters` if the vendor has lost a rotation of every replica key, and the gate has lost those entries and deleted the earlier keys.
An emptied first shard needs `model recover` if the model log has rotated every key and retired its first witnesses.
A witness asks its peers and the shard once for each new log, and for each roster change of a gate of 0.5.0. A later gate saves the round trip of the 403. A night without a roster change sends nothing more. Speed: not measured.
