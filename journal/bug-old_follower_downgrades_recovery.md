# A follower of 0.3.0 makes a recovery ignore its option

**Found by.** An independent tester (a model).

**How it showed.** With a new leader, a follower of 0.3.0 and two lost witnesses, `gate recover --skip-lost-witnesses` exited with 75 and
asked for that option.

**Cause.** The follower rejects the unknown endpoint instead of forwarding it. The command then uses the former endpoint, which takes
neither the option nor the archived rosters.

**Fix.** Partial: the error now names the old replica as a cause, and says to upgrade every replica. The fallback remains, because a
rejection does not show whether the leader sent it.

**Test.** `test_failed_recovery_names_a_replica_without_the_endpoint`, and the expected failure
`test_follower_without_the_endpoint_does_not_drop_the_option_to_skip_witnesses`.

**Cost.** None.
