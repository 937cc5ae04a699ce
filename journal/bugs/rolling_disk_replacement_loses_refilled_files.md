# A rolling replacement of a gate's disks lost the files that a recovery had copied

**Found by.** An independent tester (a model).

**How it showed.** After `gate recover` and the vendor's expiry, each replica in turn got an empty disk once the previous one was ready. 67 of 480 payload files remained.

**Cause.** A refilled entry commits without its files, so Raft never required them. An emptied replica was verified while it still copied them in the background. The model log has the same code.

**Fix.** An unverified replica needs the files of refilled entries like any others, both for the entries that it appends and for those in its log. It needs every member's answer anyway.
A verified replica still copies them in the background, so a recovery does not wait for a stopped member. A record that says when a majority has them would have needed a new format, and would not cover earlier recoveries.

**Test.** `unit/gate/test_recovery_progress.py`: `test_replica_that_lost_a_refilled_file_is_verified_only_with_it`. It failed without the fix.

**Cost.** A returning replica becomes ready later, by the time that those files take. One that reboots during a recovery asks each peer for each file that it lacks, and counts that as damage.
