# A restored gate released before `gate recover`

**Found by.** An independent tester (a model). It was a known issue of 0.5.0.

**How it showed.** A gate that was restored with its witnesses and its shard noised a window again. A gate that was restored alone released after a stop that no witness had seen.

**Cause.** No party that the gate can ask was ahead of it. The owner's archive, the auditor's state and the model log were, but only `gate recover` reads those, and nothing made the gate wait for it.

**Fix.** A node that starts from `node backup` writes `restore-time`. After an election without a verified majority, the leader asks every member for that record, and commits the result (`signedlog/restore_check.py`).
If any member has one, new releases stay pending until `gate recover` has repeated the stop and compared its sources. Commands and stops work meanwhile. A member that joins a healthy group clears its record, so a later power cut needs no recovery.
Asking only the leader would miss one backup beside two empty disks. Waiting after every such election would make each power cut need the owner.

**Test.** `tests/simulation/test_restored_groups.py`, and `test_backups_restore_a_fleet_that_lost_every_log_mirror_and_key` on real processes. Without the wait, the first two tests send the payload. Every third `admin` seed now restores with that record,
and its oracle forbids a release between the restore and a recovery.

**Cost.** Every restore of a gate from `node backup` needs `gate recover` of 0.6.0, which the manual already required. After a reboot of most replicas, releases also wait until each member has answered once, or until `gate recover`.
New: the file `restore-time`, the setting `restore/1`, one call between replicas and two endpoints.

**What remains.** A disk snapshot has no record, so that gate still needs a stopped releaser. If no source of the recovery has the lost release, its window is noised again [and its spend is omitted](recovery_omits_unrecorded_branch.md).

**Review.** An independent reviewer (a model) found the new oracle stricter, but the choice by seed looser: it also turned 27 pinned regression cases into restores that release nothing. It now applies to drawn steps only.
