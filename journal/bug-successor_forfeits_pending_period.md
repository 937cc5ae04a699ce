# A successor forfeited a period that had never opened

**Found by.** An independent tester (a model).

**How it showed.** With `--period year` pending for 2027-04-01, a successor on 2027-02-20 refused every release until 2028-01-01.
After a yearly period had ended with quarters pending, it forfeited a second year.

**Cause.** The successor took the budget whose calendar period ends last, among all budgets, including those that cannot have opened the current period.

**Fix.** Only a length that the lost history's current period can have counts. Before the open period ends, that is its own length. Afterwards, it is the
pending length, or that of any lost budget. A lost successor's budgets always count, and so does every length if no period is on record. The rule is
applied to the gate's log and to its delivered prefix, from which a diverged history may branch. The newest budget is then logged as pending.

**Test.** `test_successor_forfeits_only_a_period_that_can_be_open` in `tests/unit/gate/test_owner_recovery.py`.

**Cost.** If a length is excluded, the recovery reads the delivered log once more; not measured. A pending longer period now follows the successor's start, as a shorter
one does, so an interrupted recovery must be repeated to log it. A lost change from years to quarters still forfeits the next year, since it may have followed the rollover.
