# `gate recover` did not name `--skip-lost-witnesses`

**Found by.** An independent tester (a model).

**How it showed.** The witnesses were lost, and the gate lost its disks. Every `gate recover` timed out with connection errors, and no row of the runbook led to the override.

**Cause.** Only a halted log named the option. The shard had refilled this one, so it only waited for its check.

**Fix.** A check that fails without a witness quorum names the option too.

**Test.** `test_refilled_gate_without_witnesses_names_the_option` in `unit/gate/test_owner_recovery.py`.

**Cost.** None.
