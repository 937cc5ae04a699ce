# A probe that crossed a transfer request deposed a slow leader

**Found by.** An independent tester (a model). No release had this bug.

**Symptom.** With one follower down, leader syncs of 4 s and frequent pauses of up to 40 ms, 2 runs of 12 had four elections. A release then took 37 s instead of 16 s.

**Cause.** A transfer's last request leaves just before the transfer is cancelled. If the successor's probe for a hung leader crossed it, the leader answered the
probe, and the successor counted that as [a reachable voter](slow_leader_without_successor_elects.md).

**Fix.** After a cancelled transfer, the leader ignores the successor's pre-votes until a message shows that the request has arrived or was lost. None of 32 runs had an election.

**Test.** `test_leader_probe_that_crosses_the_last_transfer_request_starts_no_election`.

**Cost.** If the request was lost, probes go unanswered until that follower's next reply. Not measured.
