# A successor of a diverged log refunded a lost year

**Found by.** An independent tester (a model).

**How it showed.** A yearly period had a delivered release. The gate and the witnesses were restored from before the change to years, the gate opened a quarter,
and the owner repeated the change. The successor forfeited only that quarter.

**Cause.** [An attempted fix](successor_forfeits_pending_period.md) ignored the gate's pending length while its own period was open.

**Fix.** That attempt is undone. No release had it.

**Test.** `test_successor_forfeits_a_year_whose_command_the_diverged_gate_repeated`.

**Cost.** The earlier bug is open again.
