# An abandoned refused chain blocked a recovery without naming the remedy

**Found by.** An independent tester (a model).

**How it showed.** A site over twice its quota rotated its replica keys, and was restored with all witnesses from before that. `gate recover` reported only that a key was not current.

**Cause.** The shard applied [the refused chain](quota_keeps_revoked_key.md), and gave the error for any unlisted key.

**Fix.** The error names the shard and the file. The vendor must still delete it, since the shard cannot tell a restored site from a revoked key.

**Left open, until [rosters got their own request](../roster-delivery.md).** The restored gate sends the same chain, under the same key, as a thief of that key would. These options were rejected without building them:

- Exempting replica keys, or letting the refused chain expire, serves the revoked key.
- Asking the witnesses does so whenever they alone were restored.
- Dropping the chain for a delivery without it does so too, since the revoked key can sign that delivery.
- A new statement in which the owner abandons the roster would be safe only if that roster kept the owner key. It needs a new signed format and a new request across the boundary, and
  an owner who was restored too would sign it without knowing which keys it admits again.

**Test.** `test_shard_refuses_a_key_that_is_rotated_after_a_backlog_of_twice_the_quota` checks the message.
`test_site_that_is_restored_from_before_a_refused_rotation_recovers` passes if the file is deleted, and is otherwise expected to fail.

**Cost.** The holder of a revoked key learns that the site is over its quota.
