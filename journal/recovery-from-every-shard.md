# A recovery reads every shard, and a halted gate delivers nothing

A gate now refills from its present shard alone: see [final-generations](final-generations.md).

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

## The refill and the ended log in detail

The gate asks the witnesses of the newest roster that it, the owner's archive, a witness or a shard shows. It reads every shard that any roster names,
takes the longest copy of each generation, and delivers that to the current shard.
If all of those have lost a move, the command finds the shard in the model log, the vendor's current proposal or the auditor's state. It needs `auditor.toml` beside `owner.toml` for that, and warns without it.
If the model log does not answer, a refill only warns, so repeat it later. A successor waits (exit code 75), unless you pass `--skip-model-log`.

If a former shard does not answer, the command exits with 75, unless the gate has a receipt for every entry up to the move. So it does if that shard refuses the gate. `--skip-former-shard` goes on without it.

The command returns once the entries are copied. Payload files follow, and `egressgate_log_missing_payloads` counts the rest.
One that no shard has is logged as lost, but only once each former shard has answered or been skipped. Later receipts wait until then. A skip lasts until the site returns to that shard.

A backup can end in entries that no witness quorum cosigned, and that the log later replaced. The refill discards those at no cost.
Rosters that only the owner's archive has are logged again, and policy commands exit with 75 until then.
If the replicas no longer have the keys for that, or for a restored handover, a successor starts. If a successor needs a deleted owner key, the command asks the model log for the later rotation.

A gate also halts when no replica has an intact copy of an entry. Each replica then ends its log before the damage, and keeps the
previous files as `raft.log.damaged-N` and `raft.index.damaged-N`. Delete them once the gate is recovered.

| What the recovery finds | The releases |
| --- | --- |
| A shard holds another branch | Stay |
| A member of every witness quorum has them in its last 32 trees | Leave |
| Fewer witnesses do, and one has followed another branch or a shard was skipped | Stay |
| Fewer witnesses do, for example because they are standard ones, and nothing contradicts the releases | Leave |
| The refill finds an existing successor | Leave only if a member of every witness quorum lists them before the checkpoint that it names, or if the backup reaches that checkpoint and no shard was skipped |

A skipped shard, or a shard replica that was down, can bring back lost entries later. The gate copies them, and delivers them to the current shard.
It asks a missing replica every 3 s, and a silent former shard at each recheck, by default hourly.

A successor needs a witness quorum to report the last checkpoint. With `--skip-lost-witnesses`, the command starts it without one, and exits with 75.
Override the witnesses, and repeat it. An auditor that saw later entries then reports a violation.

Standard witnesses report only a size, so a successor names no root for a checkpoint that only they hold. To ask one, the gate offers it a checkpoint.
So it counts as lost if the gate and the mirror have none of the newest generation, unless the gate can still sign that of the first entry.
