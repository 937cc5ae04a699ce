# Rolling out a plan

## The problem

A plan went to the whole fleet at once, so a vendor could not try it on a few sites. An owner who objected to one query could approve an edited
file, but the proposal then stayed pending for good, in the site's audits and in the vendor's table.

## Where a targeted proposal is stored

| Option | Result |
| --- | --- |
| A list of sites in the signed statement | Each target learns of the others, and readers of 0.4.0 refuse the field |
| A setting of the model log, like a service proposal | A gate reads plans from its shard, so a target on 0.4.0 would never see it |
| A trailing field of the shard's one proposal | A replica of 0.4.0 would drop it, and serve that plan to every site |
| A record for each site | 340 copies of a plan of up to 768 KiB in each replica's memory |
| One table that the operator rewrites | Of two concurrent commands for different sites, one is lost after it succeeded |
| One set that replicas merge, in which each site's newest proposal wins | Chosen |

The signed statement and the reply to a site are unchanged, so a site cannot tell whether others have the same proposal. The list of origins
is not signed: the operator's certificate can offer a plan that the vendor has signed to another site, which still needs that owner's approval.

A proposal to the fleet replaces every earlier one, which also ends a trial. It writes no second record: a shard compares times when it answers, and
drops the replaced ones at the next targeted proposal. The new record needs every replica of the target's shard, and the command checks that for all
targets before it publishes anything. The other shards get a copy if they answer, or at a later operation, so a site that moves keeps its proposal.

## How an exception is recorded

| Option | Result |
| --- | --- |
| Infer it: the approved plan is the proposal without some queries | Wrong in the most common case. If a proposal only adds a query, every site matches before any owner has read it |
| The same, if the approval is later than the proposal | It compares two organisations' clocks, and proposing the same plan to the fleet makes the first sites pending again |
| A field of `approve-plan` | Gates and auditors of 0.4.0 refuse it |
| A file of the owner's | Neither the vendor nor an auditor elsewhere sees it |
| An annotation of the site's roster chain, with the digests of the proposal and of the smaller plan | Chosen |

The annotation counts only while that plan is approved, and the vendor checks that the plan really is the proposal without some queries. It is logged
first, so an interruption leaves the proposal pending, and a repeated command skips it. The cost is a second entry, and a second signature for an offline key.
An auditor of 0.4.0 accepts the log, but still lists the proposal as pending.

The remaining queries keep their weights, so they share the whole budget. Their definition digests ignore weights, so a merge needed no change.
