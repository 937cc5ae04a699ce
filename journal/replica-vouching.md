# A majority vouches for the replica that gets the totals

**Problem.** `roster replace-replica 0` revoked the old certificate among the replicas only. A server with that certificate at
the old address answered `/v1/plan`, and the releaser sent it the un-noised totals. Such a server can also replay the old
roster, which the owner did sign, or answer 404 as version 0.1.0 does. Nothing that one server says is enough.

**Options.**
1. Short-lived certificates, or a revocation list that an administrator copies. Both leave a window, and the second is safe
   only if someone remembers a step. The list survives as a second defence, below.
2. Ask the server for a fresh witnessed checkpoint. An old replica cannot get one, so this also resists any number of old
   certificates. It puts a witness round before every release, and depends on the releaser's clock. Not built.
3. Ask every member for its roster, in parallel, and count the answers whose certificates meet the highest serials seen.
4. Ask the leader alone, and let it collect its followers' signatures over a nonce on the replication links. This needs one
   handshake instead of three. But the client must again guess which member to ask first, so a hung member costs a timer, and
   it never hears from the third member. A stricter form was built and removed; see
   [fleet-night.md](fleet-night.md#relayed-votes).

**Choice.** The third. A replacement finishes only when a majority of the *old* roster has signed its handover, and so has
applied it. A replica that lost that state is unverified, and does not answer. Any majority of answers therefore includes one
with the new serial. The check itself is `Request.check_server`, which the HTTP client calls on the connection that it has
just picked, with no `await` before the write. Checking a URL would miss a reconnect.

- The member ID comes from the certificate's name, not from the URL. Members can share a host name, and one certificate at two
  addresses would otherwise be a majority. The property test found a second fault here: such a duplicate held its address's
  vote, so the real member was never asked again and the call timed out. Duplicates are now asked again.
- Votes are a lease of 2 s, and `replace-replica` waits it out. Asking before every request would be as safe, and would
  quadruple the requests of a client that submits many small releases. A vote's age is measured from the start of the request
  that it covers, so a link slower than the lease still makes progress.
- Two members that were replaced in turn are a majority of the oldest roster. So the client keeps the highest serials in
  `replica-serials.json`, `replace-replica` writes the same file, and the third answer applies even after the majority. The
  file is written only when a serial rises. What remains: a releaser that neither ran nor got the file between or after both
  replacements, and that cannot hear the third member.
- The plan and the ledger wait for the majority too. Fetching the plan at the leader's first answer would overlap the other
  handshakes with reading, but the three share one thread and end together: the majority came a median of 0.05 to 0.07 ms
  after the leader's answer. That is not worth letting a replaced replica say which days are released.

**Cost.** A new client up to its plan, on loopback, medians of 200, three alternating runs against one cluster, on a busy machine:

| | 0.1.0 client | Vouching client |
| --- | --- | --- |
| Time | 5.7 to 7.0 ms | 9.4 to 11.6 ms |
| CPU of the client | 2.9 to 3.7 ms | 8.1 to 9.2 ms |
| CPU of the three replicas, with their idle work | 4.0 to 4.7 ms | 10.6 to 11.2 ms |
| `egressgate release` while member 0 is stopped | 1.45 to 1.51 s | 0.39 to 0.58 s |

**Other clients.** The owner's commands are public once logged, but `set-budget` and `gate recover` build what the owner signs
from the gate's unproven ledger, so a replaced replica could choose the epsilon. The owner's archive has every replacement, and
needs no votes. The vendor's operator sends the weights and every site's usage record to the model log, often from a machine
without the archive. It counts votes through `/v1/model-head`, which released replicas have. That answer has the witnessed chain
only, so a follower that is cut off just after it signed a handover does not report it; the serials file covers that. The auditor
sends only indexes, and uses its verified chain so that it reads no journal from a replaced replica.
