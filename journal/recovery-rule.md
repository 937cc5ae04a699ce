# One rule for a recovery

**Problem.** Restores and recoveries caused 320 of 1,090 recorded bugs, because a recovery merged seven partial sources and kept revising its result.
It also cost too much: one lost release, worth 0.2% of the budget, forfeited 81 days.

**State.** `owner/recovery_rule` has the decision as one pure function, `decide_recovery`. No command calls it yet.

**Fault model.** A whole gate is rolled back, but not together with its witness quorum or the owner's archive. Then no cap is exceeded, and no window is noised twice.
Beyond that, the rule fails closed on any evidence, and promises no more.

## The table

The first row that applies decides.

| Evidence | Result |
| --- | --- |
| A source is silent and not skipped | Wait |
| Every head is a prefix of the log or was paid for, and no roster chain is forked | Continue. Stopped, if the log lacks an archived stop or a registered withdrawal |
| A skipped source, a fork, a head beyond an ended generation's declared end, a lost command or roster, or a change that was pending across a period's end | A successor with the full forfeit |
| A stale archive, an unproven policy, or a proven period that is itself forfeited | The same |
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
| A paused log | No charge, because a resume is a command | The gate reports a pending stop as a pause, and a recovery repeats the archive's stop first | The pause is ignored |
| A clock that moves back | Leave it to the first period entry | It would reopen the lost entries' windows and period | The forfeit names today and the end of today's period |
| A declared end that grows | An input of its own | It is one case of a head beyond the declared end | The next decision finds that head |
| Evidence that persists | A setting in the gate | A restore loses it, and each later run would forfeit again | The successor lists each vetoing head, with a truncated root and no rho. Audits already read such a head as accepted |
| The number of branches | One for each distinct head | Sources on one branch differ in size | Those that the evidence proves: the most roots at one size, and the gate's own if it ran beside them |
| The full forfeit | A new formula | `build_forfeit` already gives every period in doubt at the highest budget | That function |

## Limits

- The bound of two nights holds for a recovery on the day of the loss. Each later day opens one more window, up to *n* times the highest charge.
- Today's window is closed. A site can release tomorrow's window tomorrow, but a scheduler that sends the previous day's resumes a day later, and a weekly query loses its week.
- A lost command that cannot raise the spend, such as a pause, still costs the full forfeit.
- A declared end that grows counts as a second branch in the lifetime cap, even if the successor has released nothing.

**Tests.** `unit/owner/test_recovery_decision.py` enumerates 7,776 combinations of one source's statements, 8,192 of all sources' statuses and 16 of the policy.
`test_bounded_forfeit.py` runs 150 generated histories, each with up to three lost suffixes, through the real ledger.
Of 14 faults that were put into the code, the first tests missed two: *n* from the gate's size, and the closed date. Each has a test now.
