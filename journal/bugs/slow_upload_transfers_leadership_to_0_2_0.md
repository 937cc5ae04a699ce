# A slow upload moved the leadership to a follower of 0.2.0

**Found by.** An independent tester (a model).

**Symptom.** Without a broken path, an upload at 800 kbit/s caused an election, and took 21 s instead of 10 s.

**Cause.** The leader counted only a new receipt as progress, so after 1.5 s its path seemed broken.

**Fix.** A transfer that keeps moving counts as progress too, by [the rule of hedges](slow_uplink_multiplies_delivery.md). The script delivers in 9.9 s, without an election.

**Test.** `test_old_follower_does_not_replace_a_leader_whose_upload_makes_progress`.

**Cost.** A path that breaks during an upload is left some seconds later; not measured. A proxy's buffer can still hide the progress.
