# A stopped replica was reported as not upgraded

**Found by.** An independent tester (a model), from `restore` seeds 6101900 and 6105516.

**How it showed.** The gate lost every disk and needed a successor. One follower stopped just after the election, and `gate recover` exited with 2, "upgrade needed".

**Cause.** The feature probe returned an empty set for a member that did not answer.

**Fix.** Only a report that lacks the feature raises `UpgradeNeededError`. Silence raises `UnavailableError`, which names the member, for every feature of the gate and the model log. Starting that replica, also with an empty directory, ends the wait.

**Test.** `test_successor_waits_for_a_silent_replica_and_names_it`.

**Cost.** Until every replica of the model log has reported once, a merge of over 16 KiB waits for a silent one. It used to store a small enough version in the record.
