# Deterministic simulation

**Problem.** The failures that matter need several faults within milliseconds. Tests on real processes reach few of
them, and cannot repeat one.

| Option | Cost of a seed | Reaches |
| --- | --- | --- |
| The Raft core and storage, stepped one event at a time | 25 ms | Stale leaders and delayed votes, with no timers in the way |
| Real Raft nodes on a virtual-time asyncio loop | 60 ms | Timers, repair, rebuilds and the node's interface |
| All production services on that loop, with real signatures | 0.6 s | The promises themselves |

**Choice.** All three. The last two each found a defect that the other had not, and the core one runs the mutations.
Signatures stay real: the profile is flat, and they were about 5% of it.

## Defects found

Each has a regression test. A seed replays only at the commit that it ran on.

| Simulator, seed | Defect | Fix |
| --- | --- | --- |
| system, 28 (20 of 600) | A duplicate roster change that waited for the append lock got a conflict, although its roster was logged. | Check again under the lock. |
| system, 403 | An owner command that arrived before the bootstrap commands took sequence 0. The signed budget was skipped, and the gate never became ready. | Commands wait for the bootstrap. |
| system, 482 | A flipped bit in a SQLite schema raised `UnicodeDecodeError`, so the replica crashed at every start. | That error also causes a rebuild. |
| system, 716 | An auditor that could not reach its gate had an old roster. The honest model log refused it, and was reported as withholding. | That refusal is lag. |
| node, 291 (1 of 8,000) | A rebooted follower took its verification from a request that it rejected. It did not yet know the commit index, and served an older view. | Only an accepted request verifies. |
| system, 5100 | A flipped bit in the send journal's version number stopped the gate with "upgrade needed". | The header has a checksum. |
| system, 10383 | A flipped bit in a shard's SQLite index hid a plan's row. The shard answered "not found", so every merge deferred the site. | The shard's checksummed totals list its plans, and a missing one causes a rebuild. |
| system, 21597, with database damage 25 times as likely | A gate whose index had lost a roster's row refused the owner's retry as belonging to an earlier log. | A missing row causes a rebuild. |
| system, 4042 | A flipped bit hid a gate's newest receipt rows, so its auditor reported lag for good. | Each row names the previous receipt, and a gap causes a rebuild. |
| system, 54776 and four more | After a failed leadership transfer, the signed log swallowed `NotLeaderError`. The replica still led, but its duties never restarted. | The error reaches the Raft node, which restarts them. |

Seeds 4042 and 54776 came from a run of about 100,000. A separate run of 5,000 had found neither. Half of the defects
needed a flipped bit, four of them in SQLite, where a row's checksum cannot show that the row or the schema is gone.

## Mutations of the restart rule

A scripted schedule catches each of them. The table shows how far random search alone gets, as violations in 2,000 core
seeds. The unchanged rule had none.

| Mutation | Violations |
| --- | --- |
| Plain Raft | 643 |
| No marker | 514 |
| Plain majority for elections | 508 |
| One more disk lost than the bound allows | 167 |
| Marker written while unverified | 89 |
| Marker written after the reply | 69 |
| Plain majority for commits | 56 |
| Verified by a plain majority | 56 |
| Verified by a record from an earlier term | 44 |
| Majority counted among verified members only | 12 |
| Marker omits term and vote | 4 |
| Marker is a counter | 1 |
| The record does not name the incarnation | 0 |
| No incarnation in the stored vote; in the vote reply | 0; 0 |
| No incarnation in the acknowledgement | Not run to the end: it also stops convergence, which makes a seed slow |

Two mutations differ from the earlier model's:

- "No incarnation in the acknowledgement" ignores the sender's. Ignoring the requester's cannot matter while a term has
  one leader, because a request of an earlier term gets a term notice and no acknowledgement. A unit test covers it.
- "A record from an earlier term" lets any such record stand in for a new one. No harmful schedule was found, by
  reasoning, for the narrower case in which the old record names the same incarnation.

With pre-vote, an old disk cannot stand twice in one term, because its peers refuse the pre-vote. The two vote mutations
therefore need a duplicated leadership transfer, which skips it.

## Wrong guesses

- Evenly mixed faults were expected to be enough. They never caught "plain majority for commits" in 300 seeds. Undoing
  the disk of a member that has just acknowledged something, and keeping elections from the old leader, catches it in
  about 1 seed in 36.
- The healed phase first resumed a site only if it was paused. A pause whose client had timed out then committed later.
  That was a defect in the test: the phase now takes the next sequence number first.
- That cured one case and not its cause. In 10 seeds of a run of about 100,000, a request outlived its client and added
  an entry after the checks had read the log. It looked like a fork, a skipped release or a false alarm. The healed phase
  now waits until no request is in flight or being handled; the checks are unchanged, and those seeds pass.

## A check that sampled only the ends of a request

`shard` seed 6003078 got size 16 as the answer to a delivery, after size 18 had been confirmed. The [shard's rule](rebooted-shard-replica.md) permits that while a member has lost
data, and the gate then sends the leaves again. Here the member was restored 39 ms into the request, and recovered 0.4 ms before the reply arrived, so the check saw no loss
at either end. It now also counts a restore during the request.

## A slow release with one usable relay

In `paths` seed 6037041, all witnesses and one shard replica refuse the leader of five replicas, and another shard replica is dead. The leader is cut off from two
followers, and a third has a slow disk. The release takes 12.0 s, against a bound of 10.5 s. The relay was not the cause:
[each commit waited for that disk](bugs/slow_follower_delays_partitioned_leader.md).
