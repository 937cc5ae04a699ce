# Equally slow replicas passed their leadership around

**Found by.** An independent tester (a model).

**Symptom.** With five replicas whose syncs took 1.5 s, and the leader killed, a release timed out after 60 s and 17 elections.

**Cause.** Until its first write, a new leader counted none of its own entries as synced, so every follower seemed to be ahead.

**Fix.** That of [slow syncs](k24_slow_syncs_prevent_elections.md): the leader compares its followers with its durable index. The script delivers without a transfer, in 18 s
with five replicas and 33 s with three. Version 0.3.0 took 17 s and 33 s.

**Test.** `test_leader_stays_if_every_disk_is_equally_slow`.

**Cost.** None measured. The election itself still takes 3 or 4 terms, until its timeout exceeds two syncs.
