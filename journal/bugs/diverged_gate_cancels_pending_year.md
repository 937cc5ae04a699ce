# A successor refunded a year that the diverged gate had cancelled

**Found by.** An independent tester (a model).

**How it showed.** A lead from reading the code, reproduced in the simulator. A change to years was delivered, and its cancellation was never witnessed. An older backup of the gate
opened the year and released. After the disks with the cancellation returned, the successor forfeited only a quarter.

**Cause.** Only the halted log's budgets and those of lost commands were candidates for the forfeited period.

**Fix.** Once the delivered prefix's period has ended, its next length and that of each undelivered budget in the archive are candidates too, with the newest limits.

**Test.** `test_successor_forfeits_a_year_that_the_diverged_gate_cancelled`.

**Cost.** The start of a successor [may read the delivered log](long_log_times_out_recovery.md). If a change from years to quarters is undelivered when the period ends, a successor forfeits the year.
