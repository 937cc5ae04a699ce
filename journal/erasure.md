# Retention and erasure at the site, in merges and in audits

**Problem.** After `site close` and `policy withdraw --all`, every payload stayed on every shard replica. The options below were reasoned about, not built.

| Question | Decision | Rejected |
| --- | --- | --- |
| How does an erasure bind merges? | `erase` is a subclass of `withdraw`, so the gate's refusal, the model log's registration and recovery apply unchanged | A second command with its own matching |
| Where is the policy? | In the ledger, as disjoint date ranges | Each reader scans the commands |
| When does retention start? | At the window, which is the age of the data. For a weekly release, its Sunday | The entry's time: a late release would outlive newer data |
| What does a longer period do? | It applies only to later windows | Extending earlier ones. A shard deletes until the command reaches it, so no reader could tell what survived |
| Which period does a successor get? | The longest that any source has set, and each shorter one for the windows that it covered | "No period" as the longest: no command removes one, so any old backup would end retention silently |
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

## Independent check

Eight scenarios ran on real processes, three of them under another site's load. Each read every shard replica's log and files after its steps.

**No defect:** a move and a return with rotated keys; weekly releases; one clock 300 days ahead in each shard and at the gate's leader; expiry around a dry run, a revert and a restored model log;
nine SIGKILLs during compaction, three of them of all replicas; a shard with a replica of 0.4.0, up and down; the HTML section's text; 13 unusual argument lists. No byte that had to stay was deleted.

| Defect | Found by | Fix |
| --- | --- | --- |
| A restore of gate and shard revived payloads that a shorter period had erased, because the successor repeated only the longest | Reading, then the simulator | `set-retention` takes a `last_window`. An `erase` would have deleted a weekly release up to six days early |
| Audits said `erased` after a restore or a refill had brought the bytes back | Processes | The shard signs an empty statement. No statement cannot mean that, because a restarted or emptied shard also has none |
| That fix discarded the earlier statement, and said `stored` of payloads that the refill lacked | Processes | Auditors and bundles keep retracted statements, whose payloads are unknown |
| Ended retention confirmed an erasure, although a weekly release with a later Sunday could remain | Reading | Only ranges confirm an erasure |
| A moved site's new shard expired nothing until `vendor rebuild-registry` | Processes | The merge reports to the shard that it read |
| Audits stayed `incomplete` after a successor lost leaves that had no payloads | Processes | An empty page ends an ended generation |
| A window past retention was charged | Known | It is refused as withdrawn, so schedulers skip it. The leader's own clock never decides that |
| A refill without an agreed time resent ended payloads | Known | It waits if any clock would end more than the log's time does. Omitting by one clock would lose payloads |

Two lesser defects are in the README. A refilled gate logs erased files as lost: audits still say `erased`, and warn of `payload-lost`, because the site's own copy is gone.
After `vendor remove-site --erase` and a restore, `model verify` exited with 75 without naming erased files, and an owner's erasure stayed `pending`.

## Further seeds

Five of 2,000 new `admin-erasure` seeds failed, and one of `shard-erasure`.

| Failure | Cause | Fix |
| --- | --- | --- |
| A statement preceded the sync of a deletion | The process that unlinked the file died, and the next found nothing to delete | Each pass syncs the directory |
| A former shard stayed `overdue` | It signs up to the date of its own last entry, and the audit expected the move's | The audit uses that shard's last receipt |
| A site was refused during its erasure | A replica noticed only once a second that it had caught up after its start | Each request checks that |
| A gate omitted a payload, or logged its loss (three seeds) | The shard had erased it as commanded, and a restore then took the gate's copy | The oracle permits that, only after both. An audit then needs `policy acknowledge-gap` for a journalled delivery of it |
