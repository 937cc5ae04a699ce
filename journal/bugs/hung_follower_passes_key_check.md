# A hung follower counted as having a new log key

**Found by.** An independent tester (a model).

**How it showed.** With one follower paused, `rotate-key log` logged a key that no replica had, and releases stayed pending.

**Cause.** A member with an open link and no reply counted as one of 0.3.0, which cannot report its keys.

**Fix.** It counts so only while it answers heartbeats. A running member of 0.3.0 still passes the check.

**Test.** `test_hung_follower_does_not_count_as_having_the_log_key`.

**Cost.** None.
