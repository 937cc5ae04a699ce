# One site crashed the replicas of its shard

**Found by.** An independent tester (a model).

**Symptom.** A site left 40 padded conflicting checkpoints, and then delivered 61 MiB. Two replicas exited, and again after every restart.

**Cause.** Each message between replicas carried all evidence of all generations. With the large record it exceeded the frame limit, and the link
raised an exception that ended the process.

**Fix.** A message carries at most 1 MiB of evidence, newest generation first, and a status reply at most eight conflicts for each site. A link drops
a frame beyond its limit, as it drops one for a full buffer. Both bounds apply when sending, so a shard that already stores such records runs.

**Test.** `test_evidence_of_many_generations_is_bounded_in_frames_and_replies` and `test_frame_beyond_the_limit_is_dropped_and_the_link_stays`.

**Cost.** Evidence beyond 1 MiB is not copied to a replica that lacks it.
