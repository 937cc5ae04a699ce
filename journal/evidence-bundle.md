# A bundle from which nothing can be dropped

**Problem.** A checkpoint proves every entry before it. It does not cover receipts, which are not leaves. A log cut at an older checkpoint
is also a valid log, and so is a bundle without its model log.

**Options.**
- Chain the receipts. That exposes a missing middle receipt but not a missing last one, and a gate that lost a reply has an honest gap.
- Make receipts leaves. Each receipt would then need a checkpoint, a delivery and a receipt of its own.
- An unsigned table of contents. It detects accidents only.
- A seal with each section's count and the file's digest, signed by the auditor key that the owner's roster already lists.

**Choice.** The seal, checked last, so that a change fails under the name of the proof that it breaks. The exporter can still seal an
earlier state. The witnesses' timestamps date it, and a usage record beyond the log's end exposes it.

The format is JSON Lines with each entry verbatim, so a third party can read it with `jq`. Parsing it is about 0.04 s for five years.

# Verifying five years within three times its hashes and signatures

73,040 releases and 2,017 signatures. The floor is 0.21 to 0.33 s, or 3 to 4 microseconds for each entry. All figures come from a shared
machine whose speed varied by up to a factor of two, so the benchmark times each run between two runs of the floor.

| Change, each on top of the one before | Best of 5 |
| --- | --- |
| First version | 1.43 s |
| No patterns on the three strings that the ledger compares anyway | 1.14 s |
| No second schedule lookup, and no `Charge` built only to be compared | 0.97 s |
| The date cached; old windows pruned once a month | 0.90 s |
| No type union built for `isinstance` on each entry | 0.81 s |

| Later change | Measured by itself |
| --- | --- |
| The decoder cached by class, not by a union that is hashed on each call | 0.36 microseconds less for each entry |
| Subtree hashes in one flat list, not one list for each leaf | Garbage collection fell from 0.11 s to 0.02 s |
| Replay of a night as one predicted run (`SiteLedger.apply_run`) | Median ratio 4.26 to 2.93, in 11 alternating runs |
| 64 KiB blocks instead of 256 KiB, and no type test when summing a period | 3.32 to 2.91, in 13 alternating runs |
| A run's tree hashes in one loop (`Frontier.append_entries`) | 2.91 to 2.71, in the same runs |

Without the predicted run, the ratio stayed above 3 however the calls were trimmed: about 15 Python calls for each entry cost more than its
hashes. Within a night, an entry follows from the previous one, the plan and its payload, so the verifier builds the expected bytes and
compares them.

**The trade-off.** `apply_run` was a second path that accepted releases, with its own copy of some rules. It now only predicts the
entries, and passes them to the same checks as `apply_leaf` ([vendor-throughput.md](vendor-throughput.md)).

**What did not help.** Disabling the garbage collector looked useless at first (1.43 s against 1.47 s), because noise hid its 0.11 s.
Cheaper conversion of the entry's bytes, and untracked leaves, were below the noise and were reverted. The faster signature library
lowered the floor, and so made the target harder. Wall time was useless under load: identical code gave median ratios of 3.1 and 3.5, so
the benchmark now compares CPU time. Differences of 0.2 in the ratio are still near the noise.
