# A leader without the rotated log key stopped all releases

**Found by.** An independent tester (a model).

**Symptom.** A replica was down during a rotation, and got no copy of the key. Once it led, no checkpoint was signed.

**Cause.** Only the leader signs with the log key, and nothing replaced a leader that could not. A missing replica key had the same effect on
deliveries.

**Fix.** Before each round, a leader that lacks a key asks its followers, and transfers to one that has all of its own. If none has, it stays and
reports the key. Borrowing a follower's signature was rejected, because it cannot replace a replica key.

**Test.** `tests/unit/gate/test_key_check.py`.

**Cost.** One election. A follower of 0.3.0 refuses the new call, and is tried last.
