# A slow leader stayed although both followers had found it slow

**Found by.** An independent tester (a model).

**How it showed.** The leader sent at 1 Mbit/s, and one follower at 30 Mbit/s. The followers logged six verdicts without an election, and a release of 2 MiB took 80 s. In another run it took 44 s.

**Cause.** A verdict lasted 3 s. The followers' probes take different times, and each verdict postpones that member's next one, so the intervals rarely overlapped.

**Fix.** After those 3 s, a follower obeys its leader again, but grants pre-votes until its verdict is a minute old. The last verdict of a majority thus starts the election. The release then took 29 s, in one run.

**Test.** `test_recent_verdicts_of_a_majority_replace_a_slow_leader` in `tests/unit/raft/test_elections.py` fails without the fix.

**Cost.** During that minute, any other follower's suspicion can also replace the leader.
