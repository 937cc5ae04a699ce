# The release check of 0.5.0

The check is incomplete: it ran beside the last changes, not after them. [Open leads](open-leads.md#what-the-release-check-left-open) lists the rest.

## New seeds

Each batch of 1,000 ran on the newest commit at its start.

| Simulator | Seeds | Failures |
| --- | --- | --- |
| `admin` | 20,000 | 6107098 (`spend-omitted`), 6110160 (`spend-omitted`), 6114806 (`merged-after-withdrawal`), 6116879 (`spend-omitted`), 6117823 (`spend-omitted`) |
| `admin-erasure` | 10,000 | 6102159 (`spend-omitted`), 6103245 (`payload-omitted-without-command`), 6104607 (`healed-withdraw-fails`), 6106529 (`payload-omitted-without-command`), 6107316 (`spend-omitted`) |
| `admin-files` | 8,000 | None |
| `admin-vendor` | 10,000 | 6102137 (`false-accusation`), 6102159 (`spend-omitted`), 6104531 (`false-accusation`), 6108690 (`false-accusation`) |
| `core` | 10,000 | None |
| `files` | 10,000 | 6000158 (`payload-digest`), 6002286 (`entry-without-file`), 6003739 (`payload-digest`), 6004164 (`payload-digest`), 6006704 (`needless-loss`), 6008609 (`payload-digest`), 6009385 (`CorruptStateError`), 6009407 (`payload-digest`) |
| `format-3` | 10,000 | 6006793 (`P7-early-receipt`) |
| `node` | 10,000 | None |
| `paths` | 10,000 | None |
| `restore` | 10,000 | 6101900 (`UpgradeNeededError`), 6105516 (`UpgradeNeededError`) |
| `restore-files` | 7,000 | 6102599 (`P3-witnessed-before-mirrored`), 6104613 (`payload-digest`) |
| `rosters` | 10,000 | None |
| `shard` | 10,000 | None |
| `shard-erasure` | 10,000 | None |
| `system` | 10,000 | None |

| Seeds | Cause |
| --- | --- |
| 6006704 | A lost payload: a follower reported a failed copy as complete. Fixed, with two defects of cancelled writes, which could drop a sync error or recreate an erased partial file. A write now runs to its end, and its disk error stops the node |
| `payload-digest` | A bit flip during a write stopped the leader. It now retries |
| 6002286, 6006793, 6102159, 6107098, 6110160 | Wrong checks. They ignored damage to a stored file and a full disk's partial append, and counted destroyed witnesses |
| 6102599 | The model log sent a size to the witnesses that the shard's receipt did not cover |
| 6102137, 6104531 | Open: a repeated `accept-proposal` at a restored, halted gate exits with 1, not 75 |
| 6101900, 6105516 | Open: `gate recover` asks for an upgrade if a replica does not answer its feature probe |
| 6104607, 6103245 | Not fixed: healing ignores the advice to activate format 3, and the oracle probably ignores expired payloads |

Any other seed is undiagnosed.

## Scripts and upgrades

At `4889a4ed`, all nine upgrade checks against 0.4.0 passed. So did 25 of 26 scenario runs, with `slow_dns_restart` adapted. In `retried-export`, `releaser serve` sums a copy and alerts, as designed.
The reproductions that failed are those that the open leads or the README's known issues list.
