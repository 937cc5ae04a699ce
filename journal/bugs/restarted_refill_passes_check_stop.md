# `check-stop` approved stopping the only holder of a payload file

**Found by.** An independent tester (a model).

**How it showed.** An emptied shard replica was restarted while it copied its payload files, and then called itself ready and complete. `node check-stop` approved stopping or emptying the only holder of a file, and the payload was lost.
In the simulator, the same followed when two verified replicas of a shard lost a file, and when two of a gate lost the files of refilled entries.

**Cause.** The marker was written once the records were back, and a start with a marker was no refill. The check trusted each peer's readiness, which does not say who holds a file.

**Fix.** A shard replica writes its marker only once it has the files, so a restart repeats the refill without any new stored state. In every group, the check asks each peer which files it lacks, and
counts no peer that lacks one of this replica's. The request also starts that peer's search, so the refusal ends without a scrub. A file that every replica lacks prevents no stop.

**Test.** `simulation/test_unknown_files.py`: `test_shard_replica_that_restarts_during_its_refill_is_not_ready` and `test_only_holder_of_a_file_in_a_shard_may_not_stop`.
`unit/gate/test_recovery_progress.py`: `test_only_holder_of_a_refilled_file_may_not_stop`. They failed without the fix.

**Cost.** A shard replica that restarts before it has its files is unverified again, and needs every peer. The check refuses while a file is between two replicas, or does not fit a peer.
It does not see a file that is damaged unnoticed, or deleted under a running shard replica. A peer of 0.5.0 counts as before.
