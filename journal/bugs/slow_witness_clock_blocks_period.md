# One slow witness blocked the start of a period

**Found by.** An independent tester (a model).

**How it showed.** Releases and commands timed out for 4 minutes after a quarter began.

**Cause.** A round ended with the first quorum within tolerance, but a period opens only with a quorum that has passed its start. Commands
waited for the period too.

**Fix.** A round waits for a quorum that has reached the replicas' date. If the period still cannot open, a command is logged in the old
one.

**Test.** `unit/gate/test_log_time.py`: `test_slow_witness_clocks_at_the_start_of_a_period`.

**Cost.** Just after midnight, a round may wait for the fourth witness. Not measured.
