# An ended generation never changes

**Problem.** A gate kept revising a recovery's result. It copied late entries from any shard, charged branches that witnesses showed later, and merged every shard's copy.
Each of those had its own proof of what was counted already, and fixes in one caused bugs in another. [The rule](recovery-rule.md) needs only heads.

**Choice.** The gate copies entries from its present shard, into its newest generation. Every other source states heads (`gate/recovery/sources.py`).
One predicate, `list_vetoing_heads`, tells the gate whether to halt and the owner whether to start a successor, so the two cannot disagree.

| Question | Rejected | Why | Chosen |
| --- | --- | --- | --- |
| Reading a shard on another roster branch | Read grants, and a retry under each known chain | About 200 lines, for entries that nobody uses now | `/v1/known-checkpoints`, which needs no key |
| Who reads the model log | The gate, or the owner's key | The gate has no route to it, and that key may be offline | The gate signs the read with a replica key, and the owner sends it |
| Evidence that only the owner can read | A halt that an earlier request leaves | A change of leader loses it | The heads in the signed successor |
| Blocking `resume` until the second reading | The pending-restore record | It also blocks the approval of a pending plan, and an overlapping run could end it | A setting, which the gate clears after its own reading |
| When the second reading counts | Once any quorum answers | A checkpoint of size 13 can have one cosignature from a witness that then takes the successor, and three later ones. A quorum without that witness misses it | Once the witnesses that hold the successor intersect every quorum |
| A quorum of standard witnesses alone | The shard as the fence | A former or restored shard does not refuse | The full forfeit |
| The time | The median of the leader and the witnesses | One clock can set it | The median of the witnesses that agree with a replica majority, or none |
| Witnessed releases that no shard holds | Deliver them if the witnesses' lists prove one branch | 150 lines, and a full forfeit withdraws them anyway | They leave only under a bounded forfeit |

## Wrong guesses

Existing tests and the `admin` simulator refuted each of these.

| Guess | History | Rule now |
| --- | --- | --- |
| A head within the declared end is paid for | Restored witnesses show a shorter tree of another branch, and a third of the spend was omitted | The gate stores the lost trees when the successor starts. A run with none of them is a fork |
| Each reading can stand alone | A former shard halted the log, and was silent at the next reading, so no successor ever listed its head | The facts include every head that halts the log |
| Every halting head is a veto's | The owner's archive halted the log with a checkpoint, and was then restored. The gate refused every successor that ended below that checkpoint, which no source stated any more | The facts include the head that a successor must reach |
| Withheld entries affect nobody | An erasure among them never reached the shard, and audits reported it as overdue | The present shard gets the proof of each erasure that the successor has not repeated |
| Late entries can stay on their shard | A version had used them, the site moved, and `model verify` failed | It reads a former shard that has all of the site's ranges |
| A shard can keep late entries unaided | One lacked its payload file, so the shard signed no further receipt for that log, and every merge reported the site as deferred | The gate delivers the file if it has that entry, and otherwise the successor logs its loss |
| Any witness's root can be the declared end | One held an abandoned tree of the quorum's size, and the audit reported `last-witnessed` | The root that most witnesses hold |
| A longer ended generation always halts | It halted a successor that no witness had cosigned, which the gate can discard at no cost | The deliverer halts only a witnessed successor |

## What it costs

- A restore that loses a move before the new shard has the entries costs the full forfeit, although the former shard holds them.
- A shard replica that returns a lost entry of the present generation halts the gate until `gate recover` runs again, which forfeits nothing.
- A retry of a release that only a shard holds, in an ended generation, is refused.
- A gate that was emptied since its successor began has lost the stored trees. If its witnesses are then restored to the middle of the forfeited branch, it forfeits once more.
- A command of 0.6.0 can refill a gate of 0.7.0, and start its successor unless the log has forked or has format 4.

## Slow seeds

A `restore-files` seed took 12 to 150 s of CPU time, against 2.5 s when the simulator was written. In one profile, 16,500 sweeps for orphan files caused about 7,000 rounds of cosignatures.
That simulator sweeps every 0.1 s, and each replica with an unnamed file asked its leader to confirm the log. Prepared uploads had made such files common.
Now a file in use needs no confirmation, a halted leader refuses at once, and a replica pauses after a refusal.
On a busy machine, the halted leader's refusal alone took seed 31000000 from 58 s to 11 s.
