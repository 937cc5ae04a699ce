# A marker on tmpfs decides whether a restarted replica is trusted

**Problem.** A replica cannot tell from its own disk that the disk is an old copy.

| Option | Result |
| --- | --- |
| Plain Raft | 300,062 violations per million model runs with three replicas. |
| Distrust every restart | Safe, but with two processes killed and one restarted, the group stalls. That case is common. |
| Trust a restart only if a marker on tmpfs matches the disk | No violation in 16 million runs; only a reboot or a changed disk loses trust. |

**Choice.** The marker.

**Wrong guesses.** The first wording let an unverified replica write the marker, so a second restart made a stale disk
look trusted (29,107 violations per million). It also let any later record verify a replica, instead of one that names
its incarnation (16,162 per million).

## A backup from before the loss of most disks

All three disks of a group were emptied, so its terms started again at 1. One replica was then given a backup from term 7. Its higher term
won the next election, and both healthy replicas stopped with `log-matching`, whose advice would have erased them.

A vote request cannot show a digest without a new frame version, which 0.1.0 rejects. But an unverified replica never needs to lead while a
verified majority answers, so it now leaves the election to them, and is the only one to stop. It stands after four such rounds, because
the others may be unable to reach each other. Counting rounds alone failed: each refused pre-vote started another round at once.
