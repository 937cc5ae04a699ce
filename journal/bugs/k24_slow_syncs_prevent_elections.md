# Slow syncs prevented every election

**Found by.** An independent tester (a model).

**Symptom.** With syncs of 9 s on all replicas, there was no leader after 200 s.

**Cause.** An election takes two syncs, and its timeout stopped doubling at 16 s. Two further rules deposed a leader for slowness that all members
shared. It stepped down after any sync of 10 s. And until its first write it counted none of its own entries as synced, so its followers always seemed
to be ahead.

**Fix.** The timeout doubles up to 128 s. Both rules now count only the time for which a follower has synced more than the leader. A first guess, that
the detector underestimated the followers' time, changed nothing and was removed.

**Test.** `test_leader_stays_if_every_disk_is_equally_slow`.

**Cost.** The script's election took 153 s in one run, because votes split until the timeout has grown. Syncs of over 64 s needed [another fix](slow_syncs_prevent_delivery.md).
