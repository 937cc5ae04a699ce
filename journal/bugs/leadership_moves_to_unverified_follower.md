# A leader without a key chose an unverified successor

**Found by.** An independent tester (a model).

**How it showed.** Read in the code, and shown in the simulator with a follower that reports itself unverified.

**Cause.** That follower refused the question about its keys, and the leader took the refusal for that of version 0.3.0.

**Fix.** The follower answers that it is catching up.

**Test.** `test_unverified_follower_gets_no_leadership`.

**Cost.** None.
