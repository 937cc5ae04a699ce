# A failed merge was logged later, with a withdrawn release

**Found by.** An independent tester (a model).

**How it showed.** A merge exited with 75 while the first shard was paused, or the witnesses were cut off. The owner withdrew and was told that nothing is merged.
The version was then logged with the release.

**Cause.** Nothing ordered a withdrawal with a version that was already built. That version could wait in a socket, in a forwarding follower, in the
leader's handler, or committed and unwitnessed, and an audit sees none of these.

**Fix.** `policy withdraw` registers the withdrawal's position with the model log before it audits. The leader refuses a version that uses the site without
having read that far, and the merge starts again. The reply waits until every earlier version is witnessed; without it the command says "unknown".
The leader also asks its witnesses before it commits a version, so that an outage which has already begun leaves nothing committed.

A deadline on the request was rejected, since a paused process cannot see how long a request waited. Showing unwitnessed versions to the audit would miss
those in sockets. The check is on the version's content, so it covers a stale forwarded copy too. A pinned merge stops before later withdrawals by design,
so its report names those that it checked. A site that withdraws during two attempts is deferred, or it could prevent every version.

Witnesses that fail between the leader's question and its request for cosignatures still leave a committed version. `policy withdraw` then says "unknown".

**Test.** `tests/unit/aggregator/test_withdrawal_positions.py`.

**Cost.** One request from `policy withdraw`, which takes up to a third of its timeout if the model log is down. One round of the witnesses for each version.
A withdrawal during a merge repeats that merge. One replicated setting for each site that has withdrawn. Owners of 0.3.0 register nothing. Speed: not measured.

**Review.** An independent tester (a model) agreed that `test_version_that_only_the_mirror_holds_is_not_replaced` is as strict as before. It now cuts off the witnesses
after the commit, which gives the same state, and keeps its assertions and timeouts.
