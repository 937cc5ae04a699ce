# One rule for a recovery

**Problem.** Restores and recoveries caused 320 of 1,090 recorded bugs, because a recovery merged seven partial sources and kept revising its result.
It also cost too much: one lost release, worth 0.2% of the budget, forfeited 81 days.

**State.** `owner/recovery/decision.py` has the decision as one pure function, `decide_recovery`. `assessment.py` gathers its input, and `command.py` acts on it.

**Fault model.** A whole gate is rolled back, but not together with its witness quorum or the owner's archive. Then no cap is exceeded, and no window is noised twice.
Beyond that, the rule fails closed on any evidence, and promises no more.

## The table

The first row that applies decides.

| Evidence | Result |
| --- | --- |
| A source is silent and not skipped | Wait |
| Every head is a prefix of the log or was paid for, and no roster chain is forked | Continue. Stopped, if the log lacks an archived stop or a registered withdrawal |
| A skipped source, a fork, a head beyond an ended generation's declared end, a lost command or roster, or a change that was pending across a period's end | A successor with the full forfeit |
| A stale archive, an unproven policy, a forfeited period that has not ended, restored witnesses, or a quorum of standard witnesses alone | The same |
| The quorums agree on no time, or it is within 300 s of a period's end | Wait |
| Otherwise | A successor with the bounded forfeit |

The fourth row came from reading the ledger's rules:

- An archive that lacks a logged command was restored, so it can lack a lost raise of the budget too.
- After a command that no witness proves, the lost entries may have had either policy. Without a proven period, format 4 cannot state an amount.
- A period with an amount is not marked as forfeited, so a later raise of the budget would reopen a forfeited one.

## The bounded forfeit

*n* is the declared end less the proven prefix. No lost entry is a command, so each obeyed the proven policy, and the ledger admitted each window and query once.
The open keys are the unreleased ones, from the lookback of the last proven entry to today. The forfeit is their *n* highest charges and, separately, their *n* largest payloads, up to what the caps had left.

These options were compared by reasoning. Only the chosen ones were built.

| Question | Rejected | Why | Chosen |
| --- | --- | --- | --- |
| The amount | *n* times the highest charge, which needs no clock | With 40 queries, of which one has half the weight, a night costs 20 nights | Each key once, so the result depends on today's date |
| The charge | That of the proven period | February's is 11% above January's | Each query's highest in any period up to today |
| Where *n* starts | The gate's own size | Its unwitnessed entries may differ from the lost ones | The proven prefix |
| A paused log | Ignore the pause, because the gate reports a pending stop as one | It charges for releases that the ledger refuses | No charge, because a resume is a command. The proven state must come from a replay |
| A clock that moves back | Leave it to the first period entry | It would reopen the lost entries' windows and period | The forfeit names today and the end of today's period |
| A declared end that grows | An input of its own | It is one case of a head beyond the declared end | The next decision finds that head |
| Evidence that persists | A setting in the gate | A restore loses it, and each later run would forfeit again | The successor lists each vetoing head, with a truncated root and no rho. Audits already read such a head as accepted |
| The number of branches | One for each distinct head | Sources on one branch differ in size | Those that the evidence proves: the most roots at one size, and the gate's own if it ran beside them |
| The full forfeit | A new formula | `build_forfeit` already gives every period in doubt at the highest budget | That function |

## Counterexamples

An independent reviewer (a model) found these in the first version. Each has a test in `unit/owner/test_recovery_counterexamples.py` that failed before its fix.

| History | Wrong result | Rule now |
| --- | --- | --- |
| Replicas that are 299 s fast release a new day's window, and the witnesses' date is still the old one | The window stayed open and was not charged | The decision uses the agreed time plus 300 s |
| Replicas that are 299 s slow open the successor just after a period's end | The old period's remainder had to last for the whole new one | Wait near a period's end |
| The first night after a forfeited period is lost | The next period was forfeited too | Only a forfeited period that has not ended needs the full forfeit |
| The proven log is paused or closed, or an earlier successor closed the week | A charge for releases that the ledger refuses | They are not counted |
| The declared end grows while the successor has released nothing | Two periods' caps in the lifetime spend | One branch |
| A source shows another root at the declared end | Continue | It is a fork |
| A log grows beyond its declared end, but not beyond a `branch-spend` of another branch | Continue | A charge with rho pays for its own head only |
| A successor of 0.4.0 names a head that the gate's copy contradicts | A second full forfeit | A declared end is paid |
| A second late fork, or two generations beyond their ends | Two branches in the lifetime spend, not three | Branches add up over generations and forfeits |

The last four need restored witnesses or a successor that resumed too early, so they lie outside the fault model.
After the fixes, a one-off run of 6,095 generated histories (15,229 recoveries, with pending changes, lost commands, unwitnessed entries and late first periods) found no understated spend and no refusal by the ledger.

## Wiring it in

| Question | Tried or rejected | Result | Chosen |
| --- | --- | --- | --- |
| Who signs the read of the model log? | The auditor's key, as before | It is usually on another machine, so the usual layout would skip a source and pay in full. Lost rotations of it had four remedies of their own | The gate's leader signs, and the owner sends. The owner's key can be offline, and the gate may have no route |
| The limits of a full successor | The archive's newest confirmed ones | 25 existing tests failed. In five of them, an abandoned branch's epsilon of 50 replaced 2 or 8, and nothing tells which branch is the owner's last | The lower of the gate's and the archive's, by field. Shards and the auditor supply none |
| Midnight | Wait for 10 minutes of each day | Waiting gives the same cost as adding the tolerance to the time | Wait only at a period's end |
| Another source has more than the witnesses | Take its size as the declared end | The witnesses were restored, so that size bounds nothing | The full forfeit |
| Two roots at the declared end | State no root | Audits accept that only beside standard witnesses, and accused the owner | The shard's root, or else that of the most sources |
| The time of a full forfeit | Require it | Lost witnesses or retired replica keys give none, so the site would wait for ever | The first period entry supplies it |
| The model log refuses the key of an abandoned roster branch | Wait | Only the successor supersedes that branch, so 8 simulated histories never recovered | It counts as skipped, and is read again after the successor |
| A stale archive | Compare its last command | An owner with two archives can have signed a lost raise in the other | Any missing command |
| The question | Ask inside the operation | It would use up the timeout, and hold the archive's lock | The operation returns the cost, and runs again. A different cost is a new question |
| A detached signature | Decide again on its return | The statement changes at midnight | The archive keeps the decision's time while the declared end is the same |

The source did not shrink. The aim was 2,000 lines fewer. The switch deleted 940 net, but the decision, its cost, the gate's facts and the dry run had added about 1,450.
What went is the merging of sources and the charging of late branches. What stayed is the choice between roster branches, and the search for a lost move.

## Outside the fault model

In each pair, every party that the deciding node or command can ask has the same state, but the right answers differ. The second answer is what the product gives.
An independent reviewer (a model) agrees with these four. The first two assume that the releaser is no source: it saw the lost acknowledgements, but often runs on another machine.

| Known issue | History that needs an action | History that needs none |
| --- | --- | --- |
| A window is noised again | A release that no audit or merge saw, and then a restore of the gate, its shard and its witnesses | The same restore, without the release |
| A higher budget is omitted | A raise and a release, and then a restore of the gate, the shard and the archive. The witnesses hold sizes and roots, whose entries nobody has | Releases in place of those entries |
| Another first roster is accepted | A thief of the first owner key, after the witnesses and the shard lost the log | The site's own first roster, when it joins |
| A revoked certificate can stop releases | A revocation, and then a restore of a gate without `tls/revocations.json` that reaches nobody | The same outage, without the revocation. A stop must work then |

It rejected the other claims:

| Known issue | Objection | State |
| --- | --- | --- |
| A withdrawn window is sent, a stop is undone, an erased payload is sent | The model log or the archive has the fact, and `gate recover` finds it. Only the gate cannot tell the histories apart. The stop needs no more than the gate's own restore | Open. A gate that waited for its owner after every reboot of all replicas would close them |
| A lost setting has no effect | Once it has returned, the gate or the shard has the fact | Closed. A command among the entries that a bounded forfeit took for releases vetoes, in the archive, the gate or the present shard |
| Another first roster, at a shard | It had no pair, and the witnesses have the true roster | Open |
| The middle of a forfeited branch is charged again | Its expected failure was retired, but the history still fails | Open |
| A closed successor's audits fail | Its new test accepted the violations that 0.6.0 reports too: `fork`, `receipt-root` and `unjustified-send` | Open. The cause is the repeated stop, and not the usage |

A returned budget or lifetime cap can only lower the full successor's. A returned retention period is only reported, because the owner may have replaced it since, and an erasure is irreversible.
Only the last forfeit is examined, and only by `gate recover`. After a full one, the owner has restated the policy, so a returned setting changes nothing.

## Limits

- The bound of two nights holds for a recovery on the day of the loss. Each later day opens one more window, up to *n* times the highest charge.
- Today's window is closed. A site can release tomorrow's window tomorrow, but `releaser serve` sends the previous day's, so it resumes on the second day.
- A lost command that cannot raise the spend, such as a pause, still costs the full forfeit.
- Three cases are strict expected failures. The rho of a lost `branch-spend` entry is omitted unless a source still shows that branch.
  About 490 listed heads, over all generations, exceed an entry's size. A pending plan waits one more period if the successor's first period opens after the decision's period has ended.
- The function trusts its time. A time that is too late closes windows irreversibly. One that is too early, because both quorums were fast and then corrected, omits the lost entries' windows.
- Heads carry no consistency proofs. So a shorter head of an ended generation counts as paid whatever its root, and another size of a paid fork costs a second full forfeit.
- Standard witnesses know no successor, so a quorum of them can cosign an ended generation indefinitely. Such a roster gets the full forfeit, and only its shard refuses the cut-off replicas.

**Tests.** `unit/owner/test_recovery_decision.py` enumerates 7,776 combinations of one source's statements, 8,192 of all sources' statuses and 16 of the policy.
`test_bounded_forfeit.py` runs 150 generated histories, each with up to three lost suffixes, through the real ledger.
Of 14 faults that were put into the code, the first tests missed two: *n* from the gate's size, and the closed date. Each has a test now.
