# An administrator's directory is never the authority

**Problem.** Four known bugs had one cause. A program inferred a fact from files that a restore, a copy or a loss can change unnoticed.

| The program inferred | From | Result |
| --- | --- | --- |
| No slot is taken | A marker that said the services had never run | Two sites had one slot |
| The owner wants to finish an earlier change | `pending-change.json` | A revocation revoked nothing new |
| Which copy of a node is destroyed | The TLS key in the directory | The wrong copy was fenced |
| No replica was ever replaced | The absence of `replica-serials.json` | Replaced replicas got un-noised totals |

Version 0.4.0 detected copies by the change time of two marker files. A disk snapshot restores that too, and `chmod -R` changes it.

## Slots

`vendor enrol` always reserves its slot in the model log, and exits with 75 without it. The documented order of set-up already starts the services first.
Only `provision_cluster` enrols offline, in a directory that it has just created. `vendor rebuild-registry`, each enrolment and `model recover` also record the
registry's highest slot in the model log. That covers sites that were enrolled offline, and a model log that lost every disk, since no mirror holds a setting.

## Roster changes

A command that creates keys makes a new change unless it has `--resume`. Three rules were considered; only the third was built.

| Without `--resume`, a pending change is continued | Defect |
| --- | --- |
| Never | The documented `--prepare`, copy, run again would exit with 0 and revoke the key that was just distributed. An offline key would be asked for a new signature at each run |
| Whenever the log lacks it | A new certificate works before its roster is logged. If the command timed out, was forgotten, and that certificate leaked, the next revocation would keep it |
| Only as the second step of `--prepare` or of an offline signature, if the log confirms that its epoch is free | A prepared key that leaks before its second step needs `roster cancel`, or a second change |

Under the third, a command that exits with 0 without `--resume` has always revoked the key that the log's roster named at its start. A change that states its result, such as a set of witnesses or
`--new-key`, is idempotent, so a repeat only awaits its proof.

A replacement that awaits a client's report is now an ordinary pending change. A later change discards it, and `--resume` then exits with 2.

An independent tester (a model) let `replace-replica` time out on real processes, without a leader and without a witness quorum. With `--resume` each replacement used one serial, and without it two.
Each time, the gate then released while another replica was down, and the audit was `proven`.

## Destroyed disks

`node move --disk-destroyed` issues a higher serial, which revokes every earlier copy without naming one. It keeps the signing key. A new key, as in
`roster replace-replica`, would need a majority of the old keys, and so could not move a group that has lost two machines.

| Node | Where the minimum serial is kept |
| --- | --- |
| A replica of a gate or of the model log | `peer_serials`, and the roster, which running peers and clients apply at once |
| A shard replica | `peer_serials`. A running peer also refuses any serial below one that it has met |
| A witness | `minimum_serial`, which its peers hold as a token that only its key can produce |

Shards and witnesses have no log that could allocate a serial, and a gate's log may be down. One above the directory's would equal the serial of a move that a restore
has lost. So the serial is at least the time in milliseconds. That is the order of two moves which [the earlier attempt](bugs/restored_move_fences_wrong_copy.md) lacked.
It needs a right clock only if the directory is restored too and [no node answers](bugs/slow_clock_fences_new_copy.md). Every move of a witness raises its serial, or the token of an undone move would stop its only copy.
[A copy that reaches no peer](undecidable-returning-witness.md) cannot be stopped.

## The releaser's file

A releaser without the file exits with 2 before any request. It never creates the file, because its only source would be the replicas that the file must check. `site join` writes it, as do
`roster write-serials` and, for a local cluster of an earlier release, `cluster up`. A client no longer claims a file that names no log.

A file that is present but stale, as on a second or restored releaser, still admits a majority of replaced replicas. That stays a known issue, because
[a round of the witnesses before each release](bugs/k08_second_releaser_leaks_totals.md) could expose those that run unaltered.

## What was removed

Five stored states went: `services-not-started`, its `.ctime` file, `pending-change.submitted` with the field `marker_ctime_ns`, `unreported-replacement-N.json`, and new lines in a replica's
`tls/destroyed-copies`, which is still read. Two configuration keys came. About 340 lines were deleted and 530 added, so the code did not shrink: the additions are `--resume`, two ways to write
facts that had been inferred, and the serials of moves.
