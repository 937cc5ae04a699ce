# An abandoned refused chain blocked a recovery without naming the remedy

**Found by.** An independent tester (a model).

**How it showed.** A site over twice its quota rotated its replica keys, and was restored with all witnesses from before that. `gate recover` reported only that a key was not current.

**Cause.** The shard applied [the refused chain](bug-quota_keeps_revoked_key.md), and gave the error for any unlisted key.

**Fix.** The error names the shard and the file. The vendor must still delete it, since the shard cannot tell a restored site from a revoked key.

**Test.** `test_shard_refuses_a_key_that_is_rotated_after_a_backlog_of_twice_the_quota` checks the message.

**Cost.** The holder of a revoked key learns that the site is over its quota.
