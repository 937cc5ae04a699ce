# A repeat without its files waited only 2 s for the gate

**Found by.** An independent tester (a model).

**How it showed.** During a gate outage of 5 s, the repeat of a delivered release whose files were gone exited with 2.

**Cause.** The check for an original had its own timeout of 2 s.

**Fix.** It uses `--timeout`. If the gate stays silent, the input error stands, because a wrong path and a repeat then look alike.

**Test.** `test_repeat_without_files_waits_for_the_gate`.

**Cost.** While the gate is down, a wrong path is reported after `--timeout` (60 s), not after 2 s.
