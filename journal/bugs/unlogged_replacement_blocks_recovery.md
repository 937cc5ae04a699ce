# An unlogged replacement that led a halted gate blocked its recovery

**Found by** an independent tester (a model).

**Symptom.** After a log key rotation, an emptied gate elected a replacement that no roster named yet. `gate recover` and `roster
replace-replica` then exited with 2 on every attempt.

**Cause.** The shard refused the leader's key. A transfer needed a follower with every key of the bootstrap roster, and all had deleted its
log key.

**Fix.** If the shard refuses a refill, and the leader lacks its replica key of the newest known roster, it transfers to a follower that has
its own. The command retries there. The rule applies only after a refusal, so no recovery that worked changes.

**Test.** `test_unlogged_replacement_transfers_a_recovery_to_a_member_of_the_roster` in `tests/unit/gate/test_owner_recovery.py`.

**Cost.** One leadership transfer. A follower of 0.3.0 cannot report its keys, and is not chosen.
