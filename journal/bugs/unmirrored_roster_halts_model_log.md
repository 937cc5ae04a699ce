# An unmirrored roster halted a recovered model log

**Found by.** An independent tester (a model).

**How it showed.** A rotation of the model log's key timed out twice, and the replicas lost their disks. `model recover` exited with 3 and halted the log,
although the mirror had every witnessed entry. Version 0.3.0 recovers.

**Cause.** The fix that let the model log take an override archived its committed chain. Recovery takes each archived roster as proof of a loss.

**Fix.** A roster change uses the committed chain without archiving it. After the recovery, the same command logs its roster again.

**Test.** `test_model_log_recovers_without_a_roster_that_was_never_mirrored`. The log now refuses the script's rotation before it commits, so
the test rotates a replica's key that is not copied, while another replica is down.

**Cost.** None.
