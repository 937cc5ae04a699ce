# Only what a quorum witnessed is history

**Problem.** A checkpoint can reach one witness, or stay in a backup, before a restore loses it. The log then continues on another branch. When that witness
returned, it halted the gate, `gate recover` failed with `roster-fork`, and audits reported a fork. It also never cosigned again, so the site tolerated no further
outage of a witness. A backup with such a roster could not be recovered, and one with such a release cost a successor.

**The gate and audits** share `ledger/abandoned_branches.py`. A report is stale if a witnessed checkpoint contradicts it, or was signed later without that
witness. It is never stale if it carries a quorum's cosignatures, or if the differing witnesses include a member of every quorum.

Hashes cannot decide whether a *larger* tree extends the log, so that one case compares the replicas' timestamps. A wrong clock can only ignore one witness,
which the quorum tolerates, or halt the gate as before.

**The witness** follows the quorum, and keeps both checkpoints as a conflict.

| Option | Result |
| --- | --- |
| Move to any later witnessed checkpoint | Unsafe. A smaller tree may be a prefix of its own. It would then cosign two extensions, and one faulty witness could complete both quorums |
| **Move to a witnessed checkpoint of at least its own size** | Chosen. Its own tree is then a prefix, or can get no quorum |
| Replace a roster if a witnessed checkpoint verifies under the other chain | Unsafe. A checkpoint does not show its rosters, so a revoked owner key could replay one |
| Replace it if most peers hold the other | Unsafe with two of three peers, of which one is faulty |
| **Replace it if a full quorum signs that it holds the other** | Chosen. A witness asks only its `peer_urls` |

**An emptied gate** has no checkpoint by which to judge, so it compares the witnesses with each other. The first version took the longest chain instead.
A scripted `admin` sequence then showed requests under a roster that the log never got, and an audit called them unjustified.

**An unwitnessed successor** in a backup is discarded if its predecessor has grown since. Comparing the witnesses with the checkpoint that it names was wrong:
after a fork it names the shard's, which can be smaller. So its start records the size that the witnesses reported (`surveyed-size/1`).

**Merges** needed no change: they already defer a site only for a position that a quorum may hold.

**Fork evidence.** An independent tester (a model) confirmed that one stale witness's checkpoint made a file for which `egressgate verify` accused an honest site.

| Option | Result |
| --- | --- |
| Reject such a file as invalid | Wrong too. A gate that serves an unwitnessed second history to an audit yields the same signatures |
| **Report `unwitnessed-branch`, with exit code 75** | Chosen. A `fork` needs a quorum on one checkpoint, and a member of every quorum on the other |

Audits now merge the witnesses' cosignatures into their evidence, or a fork of two witnesses would have lost its proof. It still does if those hold different checkpoints.
A bundle repeats its audit's violation, since the auditor's seal states what was served. So a file that 0.4.0 stored for one stale witness remains a violation until it is moved away.
