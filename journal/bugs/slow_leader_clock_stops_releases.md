# One slow replica clock stopped releases

**Found by.** An independent tester (a model).

**How it showed.** With the leader 240 s slow and the witnesses 120 s ahead, no release or merge succeeded.

**Cause.** A round ended with the first replica majority within tolerance, whose time is its earliest timestamp. That was 360 s behind the witnesses.

**Fix.** After a round in which a replica was too slow for the witnesses, the next round asks every replica. A condition on the round's failure alone
would make every second round fail.

**Test.** `tests/unit/gate/test_log_time.py`: `test_slow_leader_clock_does_not_stop_releases_while_witnesses_are_ahead`.

**Cost.** While one clock is that slow and another replica hangs, a round waits up to 1.5 s longer. Not measured.
