# Rosters travel in their own request

**Problem.** A roster reached the vendor only as an entry of the log, and every request carried the whole chain. So a revocation waited behind
[refused releases](bugs/quota_keeps_revoked_key.md), the model log [learnt of it only from the shard](bugs/rotated_key_reads_model_log.md), and the chain
[outgrew a proxy's limit](bugs/long_chain_exceeds_body_limit.md) and then [its own](bugs/k26_revocations_exhaust_roster_chain.md).

**Rule.** A request names one link by epoch and digest, and carries at most 32 links after it. A server that lacks the named link says how many it has, and gets
the rest through `/v1/add-roster`. The owner's command sends a revocation to the shard and the model log itself, and the gate sends every witnessed roster to its
present and former shards. A request of 0.4.0 is the case without a named link, so servers have one code path.

| Option | Result |
| --- | --- |
| Only an epoch and a digest, with no links after it | Rejected. A recovery reads under rosters that may be unwitnessed. A shard that stored those would refuse the log's real branch for good |
| A witnessed checkpoint as proof in `/v1/add-roster` | Rejected. A gate has none for the links of a lost generation, and a rotated owner key can name its own witnesses anyway. So whoever holds an abandoned, owner-signed link can block the site at its shard, as at a witness |
| The gate informs the model log | Rejected. Gates have neither its URLs nor a route to it |
| A second key for rosters in the shard's quorum | Rejected: each request would need two agreements. The stored chain is one more head of the site's key, and only while it is ahead of the entries, so the heads of an ordinary night are those that 0.4.0 compares |
| Entries always overrule stored rosters | Rejected. A rotated owner key could deliver a fork to one lagging replica, which would spread it. A fork is a divergence, which the majority wins |
| The model log stores only a digest | Rejected: followers could not expand a request. It stores each suffix, deflated against the link before it |
| Digests in every log format | Rejected. An auditor of 0.4.0 rebuilds each body, and would store a violation. Before format 3 a request still has the whole chain, up to 32 links |

Such an auditor also does not know `/v1/add-roster` at a shard. The gate therefore sends it to the present shard only if the roster's entry has no receipt within a second,
and refuses that auditor a journal page with such a record.

**New witnesses.** Each is offered the last witnessed checkpoint before the roster commits. That one exchange tests admission and the key, for standard witnesses too.
Sending the new roster instead would leave a link at the witness that the log may never have. The cost is that an audit warns of the requests to a witness whose roster was then never logged.

**Former shards** get rosters and no more entries. They serve pages to current replica keys, which a recovery needs. One that misses a later revocation serves the revoked replica key,
whose holder had those entries on the replica's disk.

**What failed.** The first `/v1/add-roster` of a shard had an unsigned reply, which the gate discards, so it never learnt which links were missing. A minority with forked entries
kept them when the majority held only the rosters, until the divergence also named its own mirror.

**What remains.** A chain has at most 16 MiB, about 6,800 links, because services keep it in memory and replies carry it whole. The model log's has 1,024 links, which auditors of 0.4.0 accept.
A restored log in format 1 or 2 is not told of rosters that only its shard holds.

**Measured.** With the unit tests' rosters, a request for the mirror's head went from 2,070 to 166 bytes at epoch 0, and from 992,254 to 168 after 470 changes. The effect on a night was not timed.
A real cluster on a loaded machine took 1,100 revocations, and then released, merged, recovered from a restore and passed its audits. In that one run, a rotation went from 0.8 to 1.8 s, a release from
0.7 to 1.4 s, and an audit from 0.7 to 14 s (27 s for the first). Replies still carry the whole chain, so those times grow with it. Longer chains were not tried.

**Removed.** About 640 lines of `src` went, and about 1,220 came. `shard/refused_chains.py` (88 lines), `api/long_chains.py` (22), `admin/long_chains.py` (44) and the delivery of entries to former shards are gone,
with the doubled quota, two endpoints and the chain's reserve. Two stored states went: the files `refused-chain/1` and the feature `long-roster-chain`. The shard's records `rosters/1` and `drop-rosters/1`,
the setting `site-rosters/1` and two features are new.

**Independent test.** An independent tester (a model) rotated the auditor's key of a site beyond its quota, on real processes, while one shard replica ran 0.4.0. The command and `--resume` exited with 75
until that replica was upgraded. `--resume` then exited with 0, and the shard and the model log refused the old key. The replaced tests had lost two checks, which are added again and pass:
a confirmed revocation survives a power loss of every replica, and a full chain refuses a change but admits releases.
