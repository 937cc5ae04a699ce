# A waiting command kept `gate recover` from running

**Found by.** An independent tester (a model), as a lead that a script then confirmed.

**How it showed.** `policy resume` was waiting for the witnesses when the gate was restored and halted. `gate recover` then took 56 s. If the resume had the longer timeout, the recovery exited with 75.

**Cause.** An owner's commands share one lock. The resume held it while it retried a request that only the recovery could make succeed.

**Fix.** A policy command, revocation or rotation that is still waiting reads the gate's policy every 5 s, and exits with 75 once the gate is halted. The same recovery took 1.4 s.
Changes of witnesses, replicas and services still wait for their timeout, because a recovery may need them.

**Test.** `test_waiting_command_releases_the_lock_once_the_gate_halts` in `tests/integration/test_recovery.py`.

**Cost.** One request inside the site for every 5 s that a command waits. A command no longer waits for a halt to end by itself.
