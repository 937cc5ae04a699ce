# The gate's roster chain lacks a witnessed rotation of the owner's key

The owner's archive has a witnessed rotation from key A to key B. The gate shows another roster of that epoch, which A signed.

| History | `gate recover` should |
| --- | --- |
| A restore lost the rotation, the owner signed the other roster, and a second restore mixed the two branches | Adopt the gate's branch |
| A was stolen, and its thief signed the other roster for a gate that was restored or altered | Refuse it, because its keys and witnesses are the thief's |

The archive, the gate and the services hold the same bytes in both. Only the archive could have recorded who signed, and the restore has erased that.
A [supersession](roster-branches.md) does not help: it would be B's approval of the thief's roster.

So the command exits with 1, and the owner decides. If A was not stolen, they [accept the gate's branch](bugs/recovery_refuses_lost_owner_rotation.md), and the command repeats the rotation.

A third answer would be safe in both histories: a successor on the archive's branch that supersedes the gate's own. It was not built. It fails if the thief has rotated A too,
it costs the honest site a period, and a gate cannot yet verify or deliver an ended generation whose rosters its chain lacks.

A second independent reviewer (a model) agrees that this is a limit. Where both branches have rotated A, no answer serves both histories. Elsewhere the refusal is safe in both, and the third answer would only save the owner a step.

## The third answer, tried for 0.6.0

A gate has one history for each generation, so it can continue the archive's branch only by discarding its own, receipted entries. The `admin` simulator reached that state by restoring the gate to the archive's branch:
`backup a; rotate-owner; backup b; restore a gate witnesses shard-0 model-log owner; revoke-releaser; release 0; restore b owner gate; recover`.

The successor started and superseded the other branch, and releases and merges went on. But the audit then listed 2 of the 4 releases that had left, the next version used the other two as `usage-lost`, and the audit failed with `fork`.
So this answer destroys the honest site's proof of what left, which is worse than the refusal. Keeping both branches needs a gate and an auditor that store a generation whose rosters the chain lacks.
