# A follower of 0.3.0 made a recovery ignore its option

**Found by.** An independent tester (a model).

**How it showed.** With a new leader, a follower of 0.3.0 and two lost witnesses, `gate recover --skip-lost-witnesses` exited with 75 and
asked for that option.

**Cause.** The follower rejects the unknown endpoint instead of forwarding it. The command then uses the former endpoint, which takes
neither the option nor the archived rosters.

**Fix.** After a rejection, the command asks that replica for the policy, which a follower of 0.3.0 does forward. The reply's headers show
whether it was forwarded, and whether the leader is newer. The command falls back only if the leader is older.

**Test.** `test_failed_recovery_names_a_replica_without_the_endpoint` and
`test_follower_without_the_endpoint_does_not_drop_the_option_to_skip_witnesses`. Beside two real followers of 0.3.0, the new leader answered.

**Cost.** One request for each rejection. If every follower is older than the leader, the owner needs a direct path to the leader.
