# A slow clock beside a stopped replica ended a withdrawal yesterday

**Found by.** An independent tester (a model).

**How it showed.** At 00:01 UTC, with one replica down and another 4 minutes slow, a withdrawal without `--to` did not cover today.

**Cause.** The agreed time is the earliest of a replica majority.

**Fix.** A withdrawal takes the date that one replica and half of all cosigners have reached. Neither one fast clock nor the witnesses alone
can extend it to tomorrow. If that date starts a budget period, which only a replica majority can open, the command waits for the slow clock.

**Test.** `test_wrong_clock_beside_a_stopped_replica_does_not_decide_the_date`.

**Cost.** Log time can lead the agreed time by up to 300 s. At the end of a period, such a withdrawal exits with 75 for as long.
