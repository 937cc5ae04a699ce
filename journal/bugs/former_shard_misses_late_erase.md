# A former shard never got an erasure that only an ended log had

**Found by.** Seed 12000149 of the `admin-erasure` simulator.

**How it showed.** An `erase` was witnessed, but not delivered or acknowledged, and the gate lost it. The successor repeated it as a plain withdrawal, and the site moved.
A second restore brought the entry back. The former shard kept the payloads, and every audit reported `erasure-overdue`.

**Cause.** The gate proved only the newest generation's commands to former shards.

**Fix.** It also proves each witnessed `erase` of an ended generation that the newest has not repeated, if that one has closed those windows.
The shard and the audit already accept a proof of any generation.

**Test.** `simulation/test_late_evidence.py::test_former_shard_gets_an_erasure_that_only_the_ended_log_has`. It failed without the fix.

**Cost.** The leader of a moved site with a successor log reads the ended generations' commands once a day for each former shard.
