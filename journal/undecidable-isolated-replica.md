# An isolated replica cannot know of a revocation

A gate replica was down, starts again, and reaches no other replica, no witness and no shard. An auditor's certificate asks it for the log.

1. Nothing was revoked meanwhile. The replica must answer, because audits must work in an outage.
2. The owner revoked that certificate meanwhile. The replica should refuse.

Its disk, the request and the silence of its peers are the same in both cases. A reply that comes later than the reader's wait is the same as none.

No recorded fact separates them: the revocation is recorded everywhere that could be reached. A revocation that waited for every replica could not finish while one is lost.
A lease for reads would decide the case by failing the first.

So the replica serves, and the README states that under "Limits". It asks the witnesses and the mirror before it does, now also for a read of the send journal, which waits 0.25 s
because an audit skips a journal that is 0.5 s late. The reader gets only entries from before its revocation, and that replica's journal.

An independent reviewer (a model) agrees, given that reads have no lease. The README had named only a replica that reaches nobody, and now states both timeouts: on a path with round trips of 250 ms,
reachable witnesses answer too late for the first read of a journal.

**0.6.0 decides it the other way.** The replica refuses, and so fails the first case. Serving had let a revoked certificate read after the command had succeeded, also with reachable witnesses
([a stalled disk](bugs/stalled_follower_serves_revoked_certificate.md), [a slow link](bugs/slow_path_replica_serves_revoked_reader.md)). An audit that reaches neither a gate quorum nor the vendor could prove nothing new anyway.
