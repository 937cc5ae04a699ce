# Two slow disks of five made leadership cycle

**Found by.** An independent tester (a model).

**How it showed.** With one of five replicas down and two with syncs of 4 s, two releases timed out after 60 s each, with 22 to 24 elections. No release had this bug.

**Cause.** A successor [checks that a quorum can vote](slow_leader_without_successor_elects.md), and counts refusals. Only a slow leader withheld its reply, so a slow follower counted.

**Fix.** Every member with a pending write leaves such a pre-vote unanswered. The script delivers in 14 and 15 s, with no election.

**Test.** `test_leader_stays_if_every_majority_has_a_slow_disk`; 9 of its 18 cases failed before.

**Cost.** A transfer that meets a follower's write waits for the next heartbeat. Not measured.

**Follow-up.** An independent tester (a model) still saw three elections in one of five runs. Traces of simulated runs with varying syncs showed three causes:

- A slow member answered between two writes. After a write of over 0.25 s, it now ignores a transfer's pre-votes for as long as the write took.
- A slow successor counted itself as a voter. It now ignores a transfer request for the same time. The first change alone removed few elections.
- A transfer went on for 1 s after the leader had caught up. One that a slow sync started now ends then.

Of 256 simulated runs of 60 s, with syncs of 0.4 to 4 s that vary by 5 or 30%, 32 had elections before, and one after. In that one, the leader was killed, and the election
of its successor began with a split vote between two slow members; its three later elections were not traced. The script had no election in three runs.
`test_leader_stays_if_the_slow_syncs_of_every_majority_vary` shows it. A transfer for another reason, such as a shutdown, can now fail right after slow syncs, and an ordinary election follows the exit.
