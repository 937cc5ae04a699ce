# Retention and erasure at the site, in merges and in audits

**Problem.** After `site close` and `policy withdraw --all`, every payload stayed on every shard replica. The options below were reasoned about, not built.

| Question | Decision | Rejected |
| --- | --- | --- |
| How does an erasure bind merges? | `erase` is a subclass of `withdraw`, so the gate's refusal, the model log's registration and recovery apply unchanged | A second command with its own matching |
| Where is the policy? | In the ledger, as disjoint date ranges | Each reader scans the commands |
| When does retention start? | At the window, which is the age of the data. For a weekly release, its Sunday | The entry's time: a late release would outlive newer data |
| What does a longer period do? | It applies only to later windows | Extending earlier ones. A shard deletes until the command reaches it, so no reader could tell what survived |
| Which period does a successor get? | The longest that any source has set | "No period" as the longest: no command removes one, so any old backup would end retention silently |
| May a leaf lack its payload? | Anywhere, and a merge excludes it as `erased` | Only after the command: in a refill, the command arrives last |
| Whose clock ends retention in a merge? | The shard's, which deletes by it anyway. `model verify` takes `erased` exclusions from the version | A date in the manifest, which auditors of 0.4.0 reject |
| How is a former shard told? | The leader sends each owner-signed entry, in every term and daily | Stored progress, which a restore of that shard would falsify. A bare range, with which one replica could destroy a recovery source |

**The send journal** records which payloads a delivery omitted, because that depends on the date. An auditor that copied leaves from a shard first fetches their payloads
from the gate. If the gate lacks one too, a delivery that carried it is `unverifiable-send`, and no accusation.

**A refilled gate** logs an erased file as lost, with no new code. A small payload stays empty in its leaf, and a retry reports it as `lost`.

**`stats export --allow-partial`** exists because one departing customer would otherwise end the export of every earlier version.

## Checks

The `admin-erasure` simulator and its scripted cases showed three defects:

- Audits of a closed site became `overdue` for days without any release, which a shard never signs for. Only windows with releases can now be overdue.
- A refill resent payloads whose retention had ended under a predecessor's shorter period. The gate now reads the commands of ended generations too.
- A successor without an agreed time took the date for 1970, and resent payloads past retention. It now uses its predecessors' time.

With a year of 40 releases a night, a repeated audit against in-memory peers took 0.46 to 0.48 s of CPU before `erase --all`, and 0.48 to 0.55 s after it.
