# A Raft group excludes a dead member

**Problem.** A rebooted replica needed every member to be verified again ([restart-rule](restart-rule.md)). So once one machine was dead, the next reboot stopped the group, also one of five. A tester (a model) who acted as a customer's operator named this as the first reason to refuse the product.

## Options

An independent researcher (a model) compared three rules in a randomised model, with reboots, old and empty disks, partitions and six witnesses. Cells are the runs of 10,000 that resumed.

| Case | 0.6.0, three or five replicas | Exclusion | A fence at the witnesses |
| --- | --- | --- | --- |
| One dies, and later the others reboot, also with one restored | None | All | All |
| All lose power, and one never returns | None | None | All |
| One is cut off for long, and returns as another dies | All | None | All |

The fence lost an acknowledged stop in 433 of 200,000 runs, and showed witnesses two draws of one release in 26. No automatic rule can serve the second row, because a restored snapshot leaves the same bytes. Exclusion had no unsafe run in 7.3 million, so we built it, and `node exclude` for the other two rows.

## Decisions that the model left open

| Question | Choice | Rejected |
| --- | --- | --- |
| Where does a starting replica find the newest membership? | While a member is excluded, leaders repeat the entry every 32 entries. A replica reads only those, and no entry means all members | Scanning a log that is never compacted. A second file, which a truncation, a backup and a repair would each have to keep consistent |
| Whom does a shutdown exclude? | Members that are already silent for 2 s | The member that stops: after each routine restart the group would need the command if another died first |
| What is silence? | No reply to the leader, then none to a last request, nor to any follower's call | The leader's view alone: after one broken link, the leader's death would stop a group that 0.6.0 continues |
| What does the command do? | The stated incarnations count as a quorum, in memory and for 20 s, while the leader makes the ordinary joint change. Every quorum is a majority, so with intact disks this is plain Raft | Writing their markers: the election would not be recorded as weak, and the mirror not compared. Writing the new set alone, which a scripted schedule breaks with one restored disk |
| May an exclusion overtake the restore check? | No. A leader first has every included member's answer | Otherwise the death of the one replica with a restore record would hide the restore |
| Which elections are weak? | As before, those with an unverified majority of the whole group, and every forced one | All without a verified majority: each reboot of one of a pair would wait for the vendor's shard, although the other holds every commit |
| Files that no included member has | After a failed copy, a replica asks itself and its peers who is excluded, and goes on without those | Only its own log, which lacks the exclusion while it catches up. Only its peers' logs, of which one may be empty. Logging the loss still needs every member |

Read barriers use the quorum of commits, so they need no rule of their own. Rosters and moves name replicas, never their inclusion.

## A replica that returns

It appended each entry only after its file, so a small release waited for all the nights that it had missed. A verified replica that lacks an entry was not in the majority that stored the file, so its acknowledgement replaces no copy.
It now asks the leader which files have a receipt, and copies those in the background. In virtual time, with seven files of 4 MiB and each request at 10 Mbit/s, its readmission and a small release took 0.4 s instead of 4.2 s.

A rebooted replica still copies first, because it may have lost a copy that counted. It could skip the files that a majority of the others hold. We did not build that: no release waits for an unverified replica, and a replaced disk would no longer be complete once it is ready.
A follower whose disk is full also defers nothing. At first it did, and then reported itself ready without the file.

## Evidence

`tests/simulation/test_exclusion.py` removes each of twelve rules, and has a schedule that then loses a committed entry or the membership.
These seeds passed: 12,000 of `core-exclusion`, 7,500 of `node-exclusion`, 524 of `admin-exclusion`, 490 of `system-exclusion` and 200 of `files-exclusion`. About two thirds of them ran on the final Raft code.
One seed first failed because its last phase killed two of five members while a third had a flipped bit. That phase now counts such a member among the dead.

An independent tester (a model) then used real processes under load, with payload files, on a busy machine.
With one of three or two of five dead in every group, a release, a merge and an audit ended at most 2.7 s after the last start, in 15 reboots and forced exclusions of `tests/faults/test_exclusion.py`, and the history checker found nothing.
Power cuts during exclusions, readmissions and the command, paused members, one-way partitions, a full disk and an object store gave no wrong answer. It found [one loss](bugs/shard_catch_up_misses_moved_state.md), and [one open bug](bugs/forced_exclusion_revives_pair.md).
With a timeout of 1 s, one run stalled because the pair's link failed 0.05 s after the third member had returned. That is the third row above.
The simulator's `entry-without-file` still catches a replica that defers an undelivered file, and an unverified one that defers any.

## Wrong guesses

- **A link does not show that a member answers.** The branch check first also awaited each excluded member that had a link. The simulator's links never close, like those to a paused process, and 129 of 200 seeds stalled. It now asks such a member once, for 0.5 s.
- **A verified leader starts its tasks before a forced change ends.** Its restore check asked the dead member, and the comparison with etcd showed 4.4 s for that case. The check now waits for the change, and the case takes 1.7 s.
- **A new request needs the old checks.** `node exclude` and `site doctor` first sent theirs to a replaced replica too. An existing test of the doctor found it.
- **The command is not free.** After `node exclude B` of the pair A and B, B's disk still proves that pair. If A is then restored too, A and B can elect a leader without C. No rule can prevent it while C is unreachable, so B counts as a restored disk until it is readmitted.
  An election without a verified majority now waits 0.3 s for the excluded members, so that a reachable one with a newer log stands first. That also covers two restored disks.

## Not built: three replicas to five

The entry stores the group's size with each of its two sets, and a replica refuses another size with "upgrade needed". A change of size would be the same two entries, with a majority of each size, after the new members have caught up as excluded ones.
The links' group digest, `peer_addresses` and the roster's count must then accept both sizes, and the entry must be repeated for good.
