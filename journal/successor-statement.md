# A successor states its result

## The problem

`gate recover` rebuilt a policy by replaying the owner's lost commands, and the successor's own budget decided how long its first period was forfeited.
One field had two jobs, so every fix for one broke the other:

- A `--period week` before the first period opened granted new budget inside a spent quarter, and the audit said proven.
- A pending shorter period needed [a second step](bugs/interrupted_recovery_drops_pending_budget.md), and a longer one was [forfeited needlessly](bugs/successor_forfeits_pending_period.md).
- Replay needs an order, but the gate and the archive can each be the restored one. Detecting that [missed conflicts](bugs/shared_last_command_hides_stale_archive.md) and
  [invented them](bugs/two_timed_out_commands_cause_false_conflict.md).

## The decision

One command, `start-successor`, commits with the genesis entry. It holds the policy and, apart from it, the forfeit. The policy is the strictest of all sources, and the
log is paused, so nothing detects conflicts. A further setting is one field of `SourcePolicy` and one line of `combine_policies`.

| Option for the dates | Why or why not |
| --- | --- |
| The owner signs final dates from the gate's reported time | Rejected on paper. A halted log has no quorum time, a delay past a boundary undercounts, and an offline signature expires at each midnight. |
| The ledger derives them from the successor's budget | The former design. |
| The owner signs lower bounds, the last receipted period, the highest cap and the lengths; the first period entry completes them | Chosen. The statement uses no clock, and every verifier recomputes the result. |

The statement has two lists of lengths. With one, a year that a pending quarter had replaced was forfeited again, or left out of the lifetime spend.

## What was wrong at first

- The statement had no `next_budget`, because a forfeited period releases nothing. But `policy show` then reported a weekly budget with a period of three months.
- Only the leader that refilled knows a conflicting mirror's branch. After a change of leader its stricter budget was dropped. The owner now repeats the refill.
- The archive kept one copy for each sequence number, so a second timed-out command erased the first from the count. A copy now keeps its `alternatives` until one is acknowledged.
- A refused run of 0.4.0 leaves `unfinished-recovery.json`. On real processes, its migration then logged a higher budget in the successor that 0.5.0 started.
- If the witnesses and the mirror were restored too, the command exited with 1 and had the owner move acknowledged commands away. The admin simulator showed that this unbinds
  withdrawals and closures. An acknowledgement is a witnessed checkpoint, so it now halts the gate, at the cost of the period's budget.

## Removed

| What | Before | After |
| --- | --- | --- |
| `owner/divergence.py`, `unacknowledged.py` and `lifetime.py` | 367 lines | None |
| `owner/recovery.py` | 335 | 190 |
| The owner's new modules, with 38 lines of migration | None | 377 |
| Stored states between the start and the end of a recovery | 2: `unfinished-recovery.json`, and a signed budget that awaited the first period | None |

The owner's recovery shrank from 702 lines to 567. All of `src` lost 804 lines and gained 1,007, because the ledger, the gate and the audit now check what only the owner computed.

## Cost

A raise that the gate lost must be repeated, and every successor needs a resume.

The owner downloads no entry. The gate replays its own log to its last receipt, if entries follow that. These are the seconds of `gate recover` in that case, with a lifetime cap,
on loopback. The versions alternated on a machine with a load above its 32 cores, so they show only that neither is far slower.

| Log | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| 16 small releases | 1.03, 1.20, 0.67 | 1.59, 1.61, 0.77 |
| 160 releases, 80 MiB | 3.05, 1.36, 2.81 | 2.64, 2.57, 2.15 |

## Review

An independent reviewer (a model) ran 13 sequences of commands on real processes, seven of them starting on 0.4.0. These held:

- The runbook, `site close` and `policy withdraw` with an offline key and a killed leader between the signing steps; a stopped shard; `--skip-lost-witnesses`.
- An archive of generation 0, restored in generations 1 and 2, alone and with the gate and the shard.
- An auditor of 0.4.0 with state says "upgrade needed" after a successor, and accuses nobody. An upgraded site that stays in format 1 or 2 stops, withdraws and refills.
- Activating format 3 during an unwitnessed pause or an unsigned stop. With a shard of 0.4.0 it succeeds, and releases stay `logged` until that shard is upgraded.

| What failed | Fix |
| --- | --- |
| With the first successor lost, the second dropped its pending budget, and released at epsilon 8 instead of 1 | An archived statement's `next_budget` counts |
| With receipts on two branches, the earlier spend covered each, but not their sum | The gate reports the other branch's releases as `forked_rho` |
| A lost first cap's `earlier_rho` was compared with its own generation's spend: 2 periods counted instead of 3 | They are added |
| After a fork and a successor of 0.4.0, a first cap exited with 75 permanently | It needs only an audit that reaches the newest log's first period |
| After a fork, a withdrawal and a closure counted 0 releases of 2 | "Unknown", and "at least" |
| A repeated recovery omitted that the successor was paused; a leader of 0.4.0 gave misleading errors; a closed site was told to set its cap again | The output says what holds |

The replaced tests are as strict as before, with one exception: none ran a recovery whose archive differs only in an early command. `unit/owner/test_inheritance.py` now does.

## Branches that the spend omits

A refill read each shard from the gate's last receipt. A conflicting branch that was no longer than that had no page there, so the successor omitted its spend and its policy.
The refill now bisects for the shard's last checkpoint of the newest generation, and compares its root. That is one more request if the shard has every receipted entry.

[Three further cases](branch-spend.md) needed a list of the counted branches.
