# A missing log key blocked the revocation of a replica

**Found by.** An independent tester (a model).

**How it showed.** Only the lost replica had the rotated log key. `replace-replica` logged nothing, so its certificate stayed valid.
Version 0.3.0 revoked it.

**Cause.** The [check before a roster commits](unusable_roster_stops_releases.md) required the log key even if the roster kept it.

**Fix.** It requires only a new log key.

**Test.** `test_replica_is_revoked_although_no_member_has_the_unchanged_log_key`.

**Cost.** None.
