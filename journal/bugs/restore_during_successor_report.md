# `gate recover` crashed if the gate was restored again before its report

**Found by.** The `restore` simulator, seed 10000175.

**How it showed.** `gate recover` started a successor log, all replicas were restored to an earlier state, and the command ended with an `IndexError`.

**Cause.** The report assumed that the gate still served the successor, and looked for its start among the commands of the restored generation.

**Fix.** The report checks the origin of each policy that it reads. Another origin is a conflict, after which the command repeats the recovery.

**Test.** `test_recovery_repeats_if_the_gate_loses_the_successor_before_the_report` fails without the fix. The seed passes with it.

**Cost.** None.
