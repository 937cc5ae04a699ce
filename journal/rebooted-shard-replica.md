# A rebooted shard replica counts for deliveries

This choice was [reversed](bugs/k01_two_branches_get_receipts.md) in version 0.4.0.

**Problem.** A replica cannot tell a reboot from a restored disk, so it counted only after it had caught up from all its peers. With one
replica down, a reboot of a second stopped every site of the shard, although a mirror can be refilled from its gate.

**Choice.** A receipt needs a majority that has synced the same state, of which one member is verified. Reads, the model log's deliveries and
dropping a branch still need a verified majority. A later read finds the receipted leaves: a replica becomes verified only after it has agreed
with every peer, verified or not.

## What the simulator showed

The rule was first run under the unchanged checker. One of 600 seeds failed, with an answer of size 6 after one of size 7. That is the rule
itself: beside a replica that lost data, a lagging one answers a delivery with less than was confirmed. The checker now accepts a stale
answer only to a delivery, and only while a member has lost data and has not recovered. A reboot alone excuses nothing. Two seeds in five
now also stop one member while another reboots or is restored.

2,000 seeds, with 77,073 deliveries under 48,066 faults, broke no promise. Three things differ from the old rule. Each needs a lost disk,
while the other holder of the leaves is unreachable and the third replica lags.

| Effect | Seen | Why it is acceptable |
| --- | --- | --- |
| A delivery's reply is behind an earlier receipt | 26 times | The gate sends the missing leaves again. |
| A revoked replica key gets a reply to a delivery | Permitted by the checker | The reply is a head from before the revocation, which that key could read at the time. It can store only witnessed leaves. |
| Two branches of one log each get a receipt | 6 times | The site must have been restored with its witnesses, which is beyond its own fault bound, and its new leader must first have read a head from a verified majority. No read returns the second branch, and the first is not dropped. |

The last row weakens what `docs/shards.md` said, which was that at most one branch gets a receipt. No rule can keep that: the two replicas
hold nothing that differs from a plain reboot. Scripted schedules catch a read under the delivery's rule, and an unverified replica that
counts towards dropping a branch. The second would lose a merged branch.

## The gate

A gate read the mirror's head after every failure and at every recheck, and that read still needs a verified majority.

| Option | Result |
| --- | --- |
| An empty delivery as a weaker read | A new kind of request in the closed schema. Not built. |
| Always repeat the delivery after a failure | Through a long outage, the send journal would count the whole delivery for each attempt. Not built. |
| **Keep the checked size for the term; read the head first only after a delivery that nobody answered** | Chosen. A backlog ends a pending recheck and its backoff. Once the shard has shown anything but a prefix, each failure discards the size, as before. |

A round at the shard that waited for a dead peer did not notice the return of the other peer until its timeout of 2 s. It now starts again when
any peer announces a new incarnation. In virtual time a release is then at most 0.5 s slower, whether the reboot precedes it or falls inside it
(`tests/simulation/test_degraded_shard.py`).
