# A recovery omitted an ended generation's audited releases

**Found by.** A reviewer (a model), from reading. It reproduced in the `admin` simulator.

**How it showed.** A successor started while the auditor's state was elsewhere. With that state back, `gate recover` called the log complete, and the lifetime spend counted three quarters of what had left.

**Cause.** Only a new successor compared the auditor's copies of ended generations.

**Fix.** Every recovery compares them, and the gate logs a `branch-spend` entry. It requires the branch's witnessed checkpoint, so the owner's certificate alone cannot use up a cap.
Signing the cap again was rejected, because the ledger refuses a cap below the spend.

**Test.** `test_later_recovery_charges_the_audited_branch_that_a_successor_omitted` in `tests/simulation/test_restored_groups.py` fails without the charge.

**Cost.** One endpoint. If only a lost roster's keys signed the checkpoint, the command warns instead, as audits do with `lifetime-understated`.
