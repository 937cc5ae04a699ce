# After `node exclude`, one restored disk can revive a pair

**Found by.** The developers (models) stated it as a limit. An independent tester (a model) reproduced it, and found that it lies inside the fault model.

**How it showed.** A and B had excluded C. B died as C returned, and a truthful `node exclude B` let A and C continue. Later C was down, A was restored to the time of the pair, and B returned with its intact disk.
A gate then released despite an acknowledged stop that no witness had seen, and a shard returned a head below its receipt. Only one of three disks had lost data. A gate that lacks a witnessed entry halts.

**Cause.** B never learned that the pair had ended. A and B hold the same bytes as after a reboot of the pair, which must resume.

**Attempts.** It is open. Emptying or revoking B does not help, because the restored A knows of neither, and a pair resumes with one empty disk. Refusing the command would leave that case without a remedy.
A fix needs a party outside the group that remembers the forced exclusion, which [the witnesses cannot promise](../exclusion.md#options).

**Test.** `simulation/test_known_exclusion_issues.py` has an expected failure for a gate and one for a shard.

**Cost.** It ends once B is readmitted, also with an empty disk.

**A related limit is no bug.** Two of three disks that are restored to the time of their pair are outside the fault model. On real processes, with the intact third paused, the gate halted at its mirror and released nothing.
The third then exited with `log-matching`, and `gate recover` refilled the pair at no cost.
