# The lifetime cap counts every known branch

A gate no longer logs branch charges: see [final-generations](final-generations.md).

## The problem

A log forks if the gate, the witnesses and the shard all lose a delivered release. A backup can bring the other branch back. A successor added only a branch that
conflicted with the gate's copy during its recovery. In three cases it counted one full period, and not the other branch's run on top:

| Case | Cause |
| --- | --- |
| After the recovery, a shard shows a branch that conflicts with receipted entries | Only the newest generation's root was compared, and nothing recorded which branches were counted |
| After the recovery, a shard shows a branch that extends the gate's copy, but is not the witnessed one | It was copied as late entries, which the forfeit was assumed to cover |
| During the recovery, a shard shows such a branch | The refill adopted it, and the witnesses' larger tree was assumed to extend it |

## Options

| Option | Result |
| --- | --- |
| `gate recover` repeats `set-lifetime-cap` with a higher `earlier_rho` | Rejected on paper. `cap-below-spend` refuses it exactly when the cap is exceeded, and a site without a cap records nothing. |
| The statement holds one sum | Rejected on paper. It cannot distinguish a counted branch from another of the same spend. |
| An uncounted branch halts the gate, and a further successor adds it | Rejected on paper. It needs a replicated halt and the owner's key, and costs a second period. |
| The gate logs the charge itself | Chosen. Like a stop, it only tightens the policy, so it needs no signature. |

## The rule

The forfeit covers the witnesses' branch. The ledger lists the tree heads whose releases it counts. Any other copy is charged beyond its longest listed prefix.

- A successor's statement has a charge for each copy that the recovery saw. Each charge carries its own rho, so sources combine as a union.
- If the witnesses' last trees contradict the gate's copy, the forfeit starts at the last tree that they share, and the gate's later releases are charged.
- If the gate has all that the witnesses hold, the forfeit covers a shard's branch that continues the last receipt instead. Without this, one test counted three periods where two were possible.
- Afterwards, the leader logs `branch-spend` for a new copy. Late entries cost nothing if they reach the head that the successor names, or if the witnesses list them before it.
  That proof is logged as a charge of 0, because the witnesses may be replaced later.

Where a proof is missing, the rule counts too much: late entries are charged if only standard witnesses could prove them.
One expected value fell: if the shard holds the witnesses' branch, the forfeit covers it, and only the gate's own run is added.

## Witnesses that catch up

Restored witnesses adopted the shard's checkpoint before the gate could ask them. An adoption has no consistency proof, so it erased the last trace of their own branch.

| Option | Result |
| --- | --- |
| A witness keeps a checkpoint that a quorum cosigned | Rejected on paper. It recognises a fork only between trees of equal size |
| It keeps the trees that it replaces, and a recovery compares them with the log | Chosen. If a member of every quorum lists one that the log contradicts, a successor starts, and its forfeit covers that branch |

At first, only a log in format 3 asked for those trees, to spare auditors of 0.4.0 an upgrade. That omitted spend, so every recovery asks now, and fails without a quorum's lists.

Witnesses can have left one branch and hold lost entries of another. One forfeit then counted 3 of 6 releases. Now each lost branch costs one: a branch ends in a tree that the log lacks,
and that no run of trees extends at a member of every quorum. An adoption on the same branch can therefore count twice, if too few other witnesses list both trees.

## What remains

- A branch that witnesses regain after a successor costs every period since the fork, at the next `gate recover`. Its charge names the 12 listed bytes of the root, padded with zeros.
- Witnesses that are standard, lost, or over 32 checkpoints ahead contradict nothing. A refill then has the same inputs whether or not their branch extends the shard's, and assumes that it does.
- A successor that 0.4.0 started logs charges only after `policy activate-format`, and only for conflicting branches, because it lists no head. Under a lifetime cap, `gate recover` refuses until then.

The cost is one more request to each shard replica for each ended generation at a recheck, and one more round of witness reports in a recovery.

## Independent check

A second reviewer (a model) accepts both changed tests. One cap plus the gate's own run bounds the true spend, because the witnesses' branch obeyed that cap.
The test of late entries still fixes the successor's whole tree, apart from one charge of 0.
