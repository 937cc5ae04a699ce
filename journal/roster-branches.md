# Which branch of a roster chain continues

**Problem.** After a restore, the owner can sign a second roster for an epoch. Each party kept the first branch that it saw, and answered the other with `roster-fork`.
If the gate, the shard and enough witnesses disagreed, no command worked again. About half of the failing `admin` seeds were of this kind, and each patch covered one pair of holders.

**Rule.** A recovery continues one branch, and its successor log ends each other branch that is in the way.

1. `signedlog/chain_selection.py` has the order: the log's rosters with a receipt and its witnessed changes of owner key, the shards, several witnesses, the log, the archive, one witness.
2. The successor's roster holds a `supersession` for each branch that a shard holds, or that witnesses in every quorum hold. It names the successor's roster and that branch's last link, whose owner key signs it.
   If only the continuing branch has rotated that key, its newest key signs, because the former one is deleted.
3. A witness or a shard leaves a branch for a chain that supersedes it. That gives nobody a new power, because the same key could have extended the branch with any roster.
4. The successor keeps the branch's revocations of certificates, and [repeats each of its rotations](#rotations) with a new key.

| Option | Result |
| --- | --- |
| Any successor supersedes every branch of an earlier generation | Rejected on paper. A rotated owner key can sign one, and anyone can replay an abandoned one from a backup, which undoes later revocations |
| Order the branches by the signer's clock | Rejected on paper, for the first reason, and because one wrong clock would win for good |
| The gate always adopts the shard's branch | Kept for rosters without a receipt, where it needs no successor by itself. Otherwise it would delete delivered releases, or obey a rotated owner key |
| A shard stores a superseding chain from `/v1/add-roster` | Rejected on paper. Replicas compare stored rosters by length, and the new chain can be shorter. It arrives with the successor's first entry instead |

A minority of witnesses still [follows the quorum](abandoned-branches.md) without a successor, which would cost a period's budget. The model log follows the shard, now also against the last merge.
It asks the presented branch's shard, unless the known branch extends or supersedes that. Asking the longer branch's shard blocked revocations after a lost move, and stopped no thief, who can sign any length.

**The owner's archive** refused any branch without its owner rotation, even one that it had only seen committed in a restored gate. It now records how many links it has not seen witnessed.

**Audits.** A checkpoint beyond the auditor's copy is stored with the longest known chain, which can end in one witness's abandoned roster. A later audit took that chain for a fork.
It now does so only if a quorum cosigned the checkpoint, and only that branch's keys verify it.

A request could also outlive the discard of its roster, directly or at a relay. The send journal then named the log's roster, and the audit reported `unjustified-send`.
Each attempt now journals the request's own roster if the log lacks it by then, and syncs that record.

## Rotations

The successor first took a branch's new key if that branch had revoked its own. Two revocations were lost. If both branches had rotated a key, the earlier new key could stay.
If a revoked owner key had signed the rotation, the new key could be a thief's, so the former key stayed. A rotation of the log key was never kept.

| Option | Result |
| --- | --- |
| Ask the model log which rotation was later | Rejected on paper. It can be restored too, and its outage would block the recovery |
| Take the key that the replica has | Rejected on paper. It has both until the owner deletes one, or only the earlier after a restore of its machine |
| **Generate a key for each holder whose newest key on the branch is unknown to the continuing chain** | Chosen. It needs no order and no trust in the branch, and covers the log key. The owner copies key files, as in any rotation |

The file's name has a digest of the branches, so a repeated command builds the same roster, and detached signatures stay valid. One key is still adopted: the owner's,
if only the other branch rotated it, because it signs the supersession.

The gate starts the successor only once each running replica has its new keys and a certificate that stays valid. A thief's serials therefore lock no replica out.
They could still block the recovery. So a branch that only a revoked owner key authorized keeps its serials only if they leave a replica majority, and are at most 2^52.
Dropping all of them would also lose an honest replacement that preceded the rotation.

A witnessed branch that only the archive held lost its revocations too, with advice to repeat them. The same rule now applies, in an ordinary roster if no successor starts.
The branch stays in `lost-branches/` until then, because copying the keys always interrupts the command.

## A later generation on the other branch

A successor needs an origin that the shard and the witnesses have not used. If their branch was a generation ahead of the gate's receipted one, `gate recover` failed with `roster-fork`.

| Option | Result |
| --- | --- |
| Adopt the shard's branch | Rejected on paper. It deletes delivered releases |
| Let a roster skip generations | Rejected on paper. Every verifier indexes its logs by generation |
| **The owner first archives a successor's roster without entries, until the generations are equal** | Chosen. That is the state after a lost successor, which the refill already reads and charges |

Another failure had the same symptom. Half of an override's witnesses held a lost branch, and the gate judged their reports by the former witnesses' quorum. It now also uses that of its newest roster.

An override's witnesses can also hold a lost roster that never listed them, because an unlogged `set-witnesses` offered it. The recovery discarded the override and then ignored them, so each further override halted the log again.
The reports of two such witnesses now keep it halted until a successor has that roster.

## Shards and keys

**Each shard is read under its own branch,** with whichever replica key it accepts. A request that names only epoch 0 reveals that branch. This replaces one search for the present shard and another
for former ones, which both failed if a branch had moved the site. A shard that the final rosters have left needs [more proof](#a-branch-that-a-rotated-owner-key-began). A former shard that refuses the gate always blocks the recovery: an earlier receipt says nothing about a restored disk.

| A needed key is deleted | Rule | Rejected on paper |
| --- | --- | --- |
| The replicas have only the keys of the archive's abandoned branch | The owner adds them to the continuing branch in one link, before any shard is read | Shards that accept the keys of any owner-signed branch. Nothing revokes those of an abandoned one |
| A shard's branch lists only deleted replica keys | The gate gets that branch from the open `/v1/known-checkpoints`. The owner adds a read grant to the continuing branch: a link with a supersession that permits only reads | Extending the shard's branch, whose owner key may be deleted too. Superseding it unread, which loses its withdrawals and limits |
| A restored log awaits a handover from deleted keys | `gate recover` halts it, and a successor needs no handover | Waiting for a backup of the former key, which may not exist |
| Every source lacks the last rotation of the owner's key | The command fetches it from the model log, which stored it before the key was deleted | Keeping former owner keys, which defeats a rotation to an offline key |

## A branch that a rotated owner key began

A former shard can lack a rotation, and so accept a thief's branch. An honest restore leaves the same rosters there. The gate first read such a branch only if the log's own witnesses had cosigned a lost entry of it.
After a change of witnesses, the owner could only skip the shard, which omitted the branch's spend. The branch of a lost move was even ignored silently.

| Option | Result |
| --- | --- |
| Read every branch, and obey only what restricts the site | Rejected on paper. A thief could still force a successor, exhaust a lifetime cap and withdraw every release |
| Trust the branch's own witnesses | Rejected on paper. The owner's key chooses them |
| **Also accept a lost checkpoint that a majority of the current replica keys signed** | Chosen. A former owner key obtains no such signature |
| **Otherwise the owner decides, with `--accept-branch`** | Chosen for a branch that changed both the witnesses and the replica keys, has no entry, or ends with a key that `key_directory` lacks. The digest binds the decision to one branch |

Until then the gate keeps no report of the branch, so a thief halts nothing. The handover entries would prove most of the remaining honest branches, but the gate can read those only after a read grant, which already accepts the branch.

## Withdrawals

A merge ignored a registered withdrawal whose chain contradicted the mirror's, [because a rotated owner key can sign one](bugs/rotated_owner_key_defers_site_permanently.md). An honest restore gives the same two chains.
The recorded fact that separates them is the order of arrival: a rotation succeeds only once the model log stores it. So the model log refuses a withdrawal that contradicts its stored rosters,
and every registered one binds. The site is deferred until its owner repeats it. The cost is that a thief's withdrawal from before the rotation binds too, as it does in the site's own log.

## What remains

- If both branches rotated an owner key that is offline or in a token, the command cannot generate one. It needs both keys' signatures, and says which it keeps.
- If half of a new witness group holds a lost override, a move to that group needs an override and a successor. A plain `set-witnesses` exits with 75, and logs nothing.
- A witness or a shard of 0.4.0 rejects a roster with a supersession.

**Removed.** The advice to empty every replica after a conflict with the witnesses, and the refill's own ranking. The code grew nevertheless.

## Independent check

A second reviewer (a model) found two ways in which a revoked owner key regained its authority. Both are fixed.

- The successor kept its own branch's owner key, although the superseded branch had rotated it.
- A supersession named only the link before the successor, so the former key could copy it into a successor of its own.

The two tests that replace the one of a withdrawal on a forked chain keep its assertions for a stored rotation. In the other order, an honest restore sends the same requests, and deferring is the safe answer.

## Leads that were tried for 0.6.0

| Lead | Result |
| --- | --- |
| A successor adopts a thief's keys, or its revocations lock clients out | Refuted by reading: [it generates each key, and bounds the serials](#rotations) |
| A restored gate gets its unwitnessed tail cosigned before it has read the mirror | Refuted in the simulator for a command and for a rotation. The refill completed both logs |
| A restored gate logs a move while its shard is down, or an override that ignores the auditor's state | Both fork the log, and audits report it. `gate recover` then started a successor that counted all spend, and no window was noised again. Both must work without the parties that they replace, so recover first |
| An override ignores a stop that only the archive holds | The gate from `node backup` still waited, and `gate recover` repeated the stop |
