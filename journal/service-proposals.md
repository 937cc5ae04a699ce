# Proposing another shard, other witnesses or other URLs

## The problem

A roster change could already move a site, but no command did, and the vendor's side did not follow. A shard that held only moved sites
refused to restart. Merges deferred the site. An unreachable target was accepted. A retry could fail on the old shard's receipt. The old
shard kept serving a revoked auditor key. No command created a witness, and an owner heard of a plan proposal only from a person.

## Where a proposal is stored

| Option | Result |
| --- | --- |
| A file that the vendor sends | The owner has to be told |
| A new field in the mirror's head | The clients of 0.2.0 refuse unknown fields |
| A new record on the shard, beside the plan proposal | A replica of 0.2.0 cannot decode it, and could then never finish catching up |
| An entry of the model log | Every auditor reads those, and each would learn of the other sites |
| A replicated setting of the model log | Chosen. Replicas of 0.2.0 already store settings that they do not know |

Each site has its own signed statement, which describes the target and not a difference. A proposal is pending exactly while applying it would
change something, so neither side stores who has accepted. The statements of 32 slots are compressed together, because they repeat their keys.

A watch reads both kinds of proposal in every 14th comparison, on the connections that the comparison has just used. That adds two requests
to the 84 of an idle hour. Proposals are not warnings: an owner may decline a plan for good, and the warning would never clear.

## What a proposal can change

The first design let the vendor list the keys to remove and to add. The site would then have to judge whether the new quorum was weaker,
and the vendor could name the site's own witness. Instead the site decides which witnesses are the vendor's, by their key names, and
replaces each with exactly one other. The threshold and the flags never change. The cost is that a move to a group of another size needs
`roster set-witnesses`.

## The probe

The owner's machine sends each new target a signed request, which checks its key. That says nothing about the gate's firewall, and a roster
whose witnesses the gate cannot reach stops releases. The gate cannot send a request either, because every auditor, including those of 0.2.0,
reports a journalled request to an unapproved destination as a violation. So the leader only completes a TLS handshake, and only with URLs
that the vendor has signed.

## The faults of a move

| Fault | Rejected | Chosen |
| --- | --- | --- |
| The old shard serves a revoked key | A new request that stores a chain, which needs a new record and a new journal rule | The gate delivers the leaves up to the roster, under its previous chain. The shard stores them, sees that the site is enrolled elsewhere, and refuses every key. That refusal is the confirmation |
| The new shard refuses to restart | Only searching its logs for a roster that names it, which fails after a crash in the middle of the refill | A log's first record names the shard, in a trailing field that 0.2.0 ignores. The search remains for records without it |
| Merges defer the site | Following the old shard's newest roster, which fails while that shard is down | With several shards, an operation reads their inventories first, and takes the enrolment with the highest epoch |
| A retry fails on its receipt | Holding the reply until the new shard has signed | A receipt verifies under any shard of the chain. The gate delivers to a new shard only once its roster is witnessed, because a reply carries only witnessed rosters |

The old shard is told by a separate task with a backoff of up to an hour, so that it can be down, or removed, without delaying a release.

It was first told as soon as the roster was witnessed. A gate that lost its disks before the new shard was filled then had no copy that it could read: recovery
started a successor, and the site's history was missing from audits and merges. The old shard is now told only after the new one's receipt for the roster, and
recovery reads it if the new shard lacks that roster. A successor also used to wait without end for deliveries to a former shard that had been removed.

Recovery then skipped a former shard that did not answer, so an outage cost all 7 entries of a test's log and the period's budget. No timeout can tell an outage
from a removal. Recovery therefore fails until that shard answers, or the owner passes `--skip-former-shard`.

The previous chain does not authorise a replica key that is newer than the move. After such a refusal the gate sends its newest witnessed chain, which a shard
accepts until it has stored the move. Keeping the retired keys was rejected, because a rotation is meant to destroy them. A shard of 0.2.0 refuses that chain,
so the gate retries until the shard is upgraded.

## Proposals after a restore

The first shard holds the revision of the newest proposal. If the model log is behind it, proposals are unknown to sites, and commands that read them exit with 75, until
`model recover` has restored them from their copies in `registry/`. It keeps any later one. After most of the model log's replicas reboot, proposals are unknown until that shard answers.
If the shard loses its data at the same time, nothing shows the loss, so run `model recover` after every restore.
