# Replaying a release

**Problem.** An independent tester (a model) passed 262,144 characters of contract text through `submit_totals`, and the audit said "verified". The log proved which bytes left, but not what they were made of.

**Decision.** The leader encrypts each release's seed, with the releaser's description of its input, to a logged key. [The protocol](../docs/protocol.md#replay-records) has the record. Unless a row has figures, the options were compared by reasoning.

| Question | Rejected | Why | Chosen |
| --- | --- | --- | --- |
| Where the record is stored | In the leaf | Leaves are what the vendor mirrors, so each sender would have to strip it | A field of the Raft record, beside the attempt IDs. No outbound code reads it, and it commits with its entry |
| Noise that was drawn early, before the key was logged | Always keep the seed | OpenDP has none, and a site without replay would hold seeds for nothing | `is_replayable` is part of a charge, so the rule that a changed charge discards its noise covers this too |
| A key that is logged while the releaser reads | The gate refuses the request | `releaser serve` would lose its send time | The releaser describes each reading in format 4, and hashes unsealed files only if it knows of a key |
| The gate's view of the description | A typed message | Each new setting would need a gate's upgrade | Up to 4,096 opaque bytes for each table |
| Other files that give the same bytes | `identical` | A count is often equal on two days | `other-input` |
| Another register that gives the same bytes | `other-input` | Registers grow daily, and few sites keep old ones | `identical`. With other bytes it is `other-input`, never `different` |
| The accumulator's key and the register's path | From the record | A releaser could then sign its own summed part | From the site's `releaser.toml` |
| `submit_totals` | Always `other-input` | Hidden text would look like a wrong directory | `different`, unless the given files account for the bytes |
| A stored `different` | A violation | No bundle can prove it, and after `submit_totals` a wrong directory causes it | A warning of later audits. The replay itself exits with 1 |
| `--unit` | A second implementation of filters and skipped rows | It could disagree with the kernel | A second pass of the kernel, with every other unit's rows skipped |

## Cost

[Performance](../docs/performance.md#replay) has the figures. A sealed day's digests are in its marker, and the pass verifies them anyway, so a key costs only one sealed box for each release.

An unsealed file needs SHA-256, which adds 22% to the CPU time of 2 million rows in Parquet. A faster hash would give one day two digests, before and after its sealing, and would no longer identify the files against a dishonest releaser.
Hashing after the pass took that release from 0.83 to 1.33 s. Beside the pass, it takes 0.95 s against 0.94.

The target of 5% is therefore missed for an unsealed day. OpenSSL hashes 1.47 GB/s on this processor, with its SHA instructions, and the digest must cover the columns that the pass skips. A sealed day pays the same without a key.

A replay of 100 gradients takes 1.6 times the wall time of their reading and noise, against a target of 1.5. The excess is the audit that precedes it, which does not grow with the day.
On a busy machine, that audit took 0.25 s, and the rest 0.45 s against 0.40. With 400 gradients, the whole replay took 1.47 s against 1.33. The reading cannot overlap the audit, because its plan and settings come from the verified entries.

## An independent test

An independent tester (a model) wrote `tests/history/replay.py` from the protocol alone. Its first run gave the logged bytes of a count, a histogram, a sum that overflows, and vectors of up to three noise blocks.
The tester then found three wrong answers, which are fixed:

| Case | Answer | Cause |
| --- | --- | --- |
| The gate refused one query of a scheduled day with similar labels | `different` | The replay read only the released queries, and a row that no read query's filter passes makes no unit ambiguous. Comparing each query alone with the whole plan, on 454 random tables, showed a difference only for the filtered query |
| Replay was enabled while an unsealed day was read, and other files were named | `different` | The record names no files, and was judged like that of `submit_totals` |
| `--unit` for a unit that was dropped as ambiguous | Used | Its rows count as used before the unit is dropped |

## Wrong guesses

- A test expected a sigma that is 1% too small to change a single count. With one seed, both sigmas mostly accept the same first proposal, and those bytes are the honest ones. It shows the real limit: a leader can try seeds until a small release has little noise.
  Deriving the seed from a commitment would prevent that, but each attempt needs a fresh one.
- A test expected a change of one grid unit in an adapter to show. The encoding rounds it away, so nothing of it left.
- The index of payload files took every subclass of `AppendLeaves` for a refill, so a release with a record would have committed without its file on a majority. A class attribute now states that.
- A range of windows read every remaining day for each deleted one. It now looks for the day's directory first.
