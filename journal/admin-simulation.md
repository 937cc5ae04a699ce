# Simulating sequences of administrative commands

## The problem

Random faults broke no promise of 0.4.0, but sequences of three to five operator actions did. Eight such scripts on real processes were known, each taking tens of
seconds. The simulator could not reach them: it called a few coroutines with derived keys, and had one shard, no administrator's directory and no command line.

## Design

| Question | Options | Choice and reason |
| --- | --- | --- |
| What runs? | The coroutines under each command; the command line | The command line. Several bugs are between two calls of one command, and the recovery was being redesigned under the same options. |
| How does synchronous code run in virtual time? | A thread or a greenlet for each command; `asyncio.run` and `time.sleep` that advance the shared loop | The latter needs no dependency and no scheduler. A second command runs inside the first one's wait, so commands nest but do not interleave freely. |
| How is a command killed? | Cancel it | Cancelling runs cleanup code, as SIGINT does. So the directory is read at that instant and restored afterwards, as after SIGKILL. |
| When does a promise bind after a restore? | A fixed fault bound; a record of who holds what | Each event has a set of holders, which a backup saves and a restore resets. |
| Which budget applies? | Replay the ledger; search for any valid calendar | A replay would have repeated the bug of a shortened forfeit. The oracle keeps every period that could be open, and fails if none has room. It does not check a cap that is lowered within its period. |

A seed costs 1.0 to 1.4 s of CPU on a loaded machine, and the target was 1 s. Starting and healing alone take 0.6 s. The profile is flat; no function has 3% of it.
One garbage collection for each seed, cached TOML parsing and a shorter timeout together took the mean from 1.26 to 1.06 s.

## What random seeds rediscover in 0.4.0

The first generator found none of the eight in 400 seeds, although the oracle caught six when their steps were written out. Each needs about eight independent
choices to agree. Incidents with stalled commands gave 33 failures in 2,000 seeds, of which two had the symptom of a script. What worked was a narrow shape:
one kind of command, one outage, and a restore of the gate alone. These are 4,000 such seeds, classified by their shrunk sequences. None starts from a known sequence,
but the shape was chosen with the scripts in mind.

| Bug | Seeds |
| --- | --- |
| A move abandons entries that one shard replica holds | 12, and 5 in which they stay undelivered |
| A backup with an abandoned roster blocks the recovery | 9 |
| A change of period shortens a forfeited period | 3 |
| A lost move strands a logged release | 1 |
| A returning witness with an abandoned roster blocks the recovery | 0, but its stale branch caused a false accusation or a stranded release in at least 4 |
| A refill during a move back omits merged releases | 0. One variation of its own sequence lost them too |
| A halted move fails the verification of a receipt | 0. Its own sequence fails |
| A recovery waits forever after three key rotations | 0. Its own sequence passes here |

So four of eight were found as they are, and a fifth by its cause. The check of revoked keys was off in that run, because 0.4.0 does not promise it.
Since new draws hit each bug so rarely, one seed in four now varies a sequence that once failed.

## What it found in the redesign

| Sequence | Defect, now fixed |
| --- | --- |
| `backup a; budget 4 week; restore a gate witnesses shard-0` | The archive's acknowledged command bound nothing, and had to be moved away by hand |
| `release 0; backup a; withdraw 2 0; restore a gate shard-0 owner` | A merge used the release, although the model log held the withdrawal |
| `propose shard-1; backup a; down witnesses 123; accept; restore a gate` | The new shard refused the recovery's read |
| `replace 0; replace 1; restore empty gate witnesses shard-0` | No replica majority had the first roster's keys |
| `backup a; set-witnesses 1 override; restore a gate; release 4` | The lost override could not be logged again |
| `backup a; down witnesses 123; rotate-auditor; ...; rotate-log; restore a gate` | One witness's abandoned roster halted a successor, or spread to rebooted witnesses |
| `backup a; pause@6; resume; restore a gate` | The resume deleted the archive's copy of the later stop |
| `rotate-auditor; down shard-0; use-revoked` | A follower of the model log served the revoked key |
| `backup a; down shard-0; pause; destroy-witnesses; restore a gate` | `--skip-lost-witnesses` never finished. Nor did it behind two lost rosters |
| `merge; destroy-witnesses; restore empty model-log` | The model log had no checkpoint for an override to name |

`tests/simulation/admin/regression_cases.py` has more. Those with two roster branches led to [one rule](roster-branches.md).

## Corrections of the oracle

| It demanded | Why that was wrong |
| --- | --- |
| That a key which an interrupted command prepared is revoked | The next command may install that key |
| That a budget applies after the period in which its command began | The date can change while the command runs |
| That every logged release which the gate kept is delivered | Restored witnesses cannot prove that it precedes the successor. `gate recover` must then name it as withheld |
| That an owner with a restored, revoked certificate can override lost witnesses | The healing regained access only after the override. It now does so before it too |
| That `gate recover` adopts a forked chain without the archive's witnessed owner rotation | That is [undecidable](undecidable-owner-rotation.md). The healing follows the error's advice |
| That `gate recover` and `policy resume` alone heal everything | The docs name further steps: repeat a lost withdrawal or closure, copy a former key back, and empty a shard replica on the other branch of a fork |

## An independent check of the oracle

A reviewer (a model) who wrote neither the oracle nor these corrections planted a defect for each property. `make test` requires each to be caught.

| Property | Planted defects | The check that fails |
| --- | --- | --- |
| Budget, and one payload | A short forfeit; an ignored lifetime cap; an uncharged branch, in two ways; no closed window | `over-budget`, `over-lifetime-cap`, `spend-omitted`, `second-payload` |
| Nothing is lost | Late entries are not copied before a move | `release-lost` |
| Commands still bind | A dropped withdrawal, stop or repeated closure; an unconfirmed revocation | `merged-after-withdrawal`, `stop-lost`, `closure-lost`, `revoked-key-served` |
| No accusation | A successor names no checkpoint | `false-accusation` |
| Healing works | No successor starts | `healed-release-fails` |

The six corrections hold. The last four apply only to seeds with the restore or fork that justifies them. For a lost owner rotation, the healing shortens the archive's chain
instead of restoring a backup, so it does not test the error's advice literally. Four other parts were wrong or too weak:

| Finding | Change |
| --- | --- |
| Nothing compared the lifetime spend with the releases of all branches | `spend_check.py` does |
| A shard counted as a holder of a lost release once another entry had its index | It no longer does |
| A successor's checkpoint counted as a possible fork, which disabled three properties | Only one of the same or an earlier generation does |
| A possible fork of the model log disabled the check of the site's deliveries | Only one of the site's log does |

After these changes, 200 new seeds passed. In 47 of them a log may still have forked, and such a seed is not checked for accusations, nor for losses if the log is the site's.
That is the oracle's largest gap. It also does not see a release that only the current shard keeps, because the audit reads it there.

One later correction has had no independent check. The oracle kept its map from a shard's indexes to releases across a restore of that shard. A receipt for the restored branch
then made the shard a holder of a release that no disk had. A backup now includes that map.

A checkpoint of the model log got its holders when a witness replied, so a restore of both holders during the request went unseen. It now gets them when it is sent.
An independent reviewer (a model) accepted that, because a loss still counts only once a witness has cosigned. It also accepted the exemptions for payloads that an erasure and a restore leave nowhere.
One of them trusted the audit's own `vendor_copy`, and now also needs a command that the oracle saw.

## What the redesign removed

| Note | Lines of `src` deleted | Added | Stored states removed |
| --- | --- | --- | --- |
| [The successor's statement](successor-statement.md) | 804 | 1,007 | 2 |
| [Roster delivery](roster-delivery.md) | About 640 | About 1,220 | 2 |
| [No directory is an authority](directory-is-no-authority.md) | About 340 | About 530 | 5 |

So about 1,780 lines and nine stored states went, and the code still grew.
