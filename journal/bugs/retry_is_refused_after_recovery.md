# The retry of a delivered release was refused after a recovery

**Found by.** An independent tester (a model).

**How it showed.** After a fork, with one unresponsive shard replica, a retry was `refused` for 60 s after `gate recover` had exited with 0.

**Cause.** The successor adopted the shard's branch in the background, one replica after the other, and meanwhile took the ended log for complete.

**Fix.** The leader first reads the shard as a group, and commits a setting when it has. Until then a closed window without a known release is `pending`, and `gate recover` does not succeed.

**Test.** `test_retry_is_not_refused_before_the_successor_has_read_the_shard`.

**Cost.** One more read of the shard for each successor. A branch that only a former shard holds is still adopted in the background.

**Review.** An independent reviewer (a model) found the fault test stricter without its second `gate recover`, and the adapted script equal in its check, with another way to fork.
