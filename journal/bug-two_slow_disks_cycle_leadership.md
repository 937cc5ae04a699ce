# Two slow disks of five made leadership cycle

**Found by.** An independent tester (a model).

**How it showed.** With one of five replicas down and two with syncs of 4 s, two releases timed out after 60 s each, with 22 to 24 elections. No release had this bug.

**Cause.** A successor [checks that a quorum can vote](bug-slow_leader_without_successor_elects.md), and counts refusals. Only a slow leader withheld its reply, so a slow follower counted.

**Fix.** Every member with a pending write leaves such a pre-vote unanswered. The script delivers in 14 and 15 s, with no election.

**Test.** `test_leader_stays_if_every_majority_has_a_slow_disk`; 9 of its 18 cases failed before.

**Cost.** A transfer that meets a follower's write waits for the next heartbeat. Not measured.

**What remains.** For another independent tester (a model), the script delivered in all five runs on a busy machine, but one had three elections. It was not traced. A slow follower that is between two writes still answers.

**Still open.** A slow member answers between two writes. An independent tester (a model) saw three elections in one of five runs, with both releases delivered.
With syncs that vary by 5%, 5 of 40 simulated runs of 90 s had one to three. 0.3.0 had none under a slow leader, and up to four in 19 of 20 runs with two slow
followers. No fix was attempted. `test_leader_stays_if_the_slow_syncs_of_every_majority_vary` is the expected failure; it shows only with some random draws.
