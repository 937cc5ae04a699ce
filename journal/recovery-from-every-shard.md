# A recovery reads every shard, and a halted gate delivers nothing

**Problem.** A refill read the current shard, and a former one only while the gate lacked the roster of the move. It never returned to a generation
that it had passed, and late entries came only from the current shard. Independent testers (models) lost merged releases in two ways although a shard
held them. A halted gate also delivered its backlog, so that the backlog left before the successor began. Its roster could be outdated or unwitnessed:
it delivered to a shard that the owner had left, stored a receipt that no client could verify, waited for ever with revoked keys, or stranded a release.

**Choice.** One routine, `signedlog/mirror_copy.py`, copies any generation from any shard. The recovery runs it for every generation and shard, and a
leader task runs it for the ended generations. The current shard is read first, because nothing can be delivered against its branch.

| The shard's page | Result |
| --- | --- |
| Extends the gate's entries | Adopted, with its checkpoint and receipts |
| Contradicts unwitnessed entries | Those are discarded (`discard/1`), and no successor is needed |
| Contradicts witnessed entries without a receipt | A successor takes the policy of both. Then the gate adopts the shard's branch, and shows audits its own checkpoint |
| Contradicts entries with a receipt | The gate keeps its branch, and a successor names the shard's |

## When a silent former shard blocks the recovery

| Option | Result |
| --- | --- |
| Always | Built first. Every recovery after a shard's removal then needed `--skip-former-shard`, so owners would pass it by habit. It broke `test_emptied_gate_is_refilled_after_its_first_services_were_removed` |
| **Unless the gate has a receipt for everything up to the move** | Chosen. That includes the final checkpoint of each earlier generation, so the shard can add nothing to this history. A shard that answers is always read |

## Which entries of an ended generation leave

A `logged` release in a backup may be one of two noised copies, if the witnesses were restored too. The checkpoint that the successor names is usually
larger than the gate's, and a consistency proof needs the lost entries.

| Option | Why not |
| --- | --- |
| Deliver before the successor starts | The four bugs above |
| Deliver only what a receipt or an equal root proves | It strands the backlog in every ordinary restore |
| Rebuild the lost entries | A handover holds cosignatures, and a release holds noise |
| **Each witness lists the last 32 trees that its own extends** | Chosen |

The backlog leaves if a member of every witness quorum lists it. Standard and replaced witnesses list nothing. Without enough lists, it leaves only if no list
contradicts it and no needed shard was skipped. `gate recover` names each release that stays. The lists add up to about 800 bytes to a witness's record.

**Removed.** The wait for a delivery before a successor, `Rollback.blocks_delivery`, the halted gate's exception during a move, the second copy routine for
ended generations, and the refill's three retries with prefixes of the roster chain. No stored state is removed. Added are the record `discard/1` and
the setting `proven-size/1`.

## Independent test

An independent tester (a model) ran each sequence on real processes.

| Sequence | Result |
| --- | --- |
| The gate and the shard are restored after a successor has delivered a backlog, and a merge has used it | **A loss, now fixed.** The backup held those releases, but withheld them, because the proof had been a setting of the lost successor. The recovery now asks the witnesses for the ended generation's trees |
| Three moves between two shards, two key rotations, a restore, and an emptied gate while the former shard is down | Refilled without a successor |
| The gate and the current shard are emptied; `--skip-former-shard`; that shard returns | Its entries were copied, and `model verify` passed |
| `--skip-lost-witnesses`, an override, and `gate recover` again | The backlog was delivered. The first command waits for its whole timeout, and only the runbook names the override |
| Two witnesses, one shard replica and the auditor run 0.4.0 | Refills work, also with an owner of 0.4.0. A successor starts, but delivers only once the shard replica is upgraded. That auditor then asks for an upgrade |
| Every witness runs 0.4.0 | A successor delivered its backlog, and a later refill needed no further one |
| A key rotation, a replacement and a move back; then the gate and its shard are restored from before them | The former shard's entries were copied, a successor started, and the rotated key stayed refused |

In the first sequence, the backlog still stays if the witnesses list no trees, as standard, replaced and moved ones do. Nothing then excludes that the first recovery had found another branch.
