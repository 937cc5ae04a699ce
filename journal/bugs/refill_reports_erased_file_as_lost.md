# A refill made every erased file a lost one

**Found by.** An independent tester (a model).

**How it showed.** After `policy erase` and a gate's refill, each audit warned `payload-lost`, `fleet status` listed the file as lost, and a new auditor showed a delivered release as `lost`.

**Cause.** The refilled gate logs the loss of each file that no source has, and only `release` allowed for an earlier erasure.

**Fix.** The warning, the event and the release's `delivery` ignore a loss that follows the release's erasure or the end of its retention. A shard lists such a release as erased.

**Test.** `unit/audit/test_release_states.py`: `test_loss_of_an_erased_file_is_not_reported`. It failed without the fix.

**Cost.** `fleet status` also says erased of a file that was first lost and then erased. The gate still logs one entry for each erased file.

**What remains.** The log still has that entry, and a new auditor shows such a release as `unconfirmed` if the sender's journal is lost too. Every load with erasures and a restore of a gate shows both. No fix was built, for these reasons:

| Option | Result |
| --- | --- |
| Log nothing for an erased file | The site keeps its own copy after an erasure, as evidence of what left, and the refill has lost that copy. Without the entry, an audit of the payloads cannot tell this from a gate that withholds the file. It would stay incomplete, or accept a missing source. Replicas of 0.5.0 would search for the file without end |
| Log another type of entry | It needs a new log format |
| Confirm the delivery from the receipts | A shard signs the same receipts whether the file arrived before its erasure or never. It would need [a new replicated record and a new statement](../release-states.md#options) |

`test_refill_logs_no_loss_of_an_erased_file` and `test_new_auditor_confirms_an_erased_file_without_its_journal` are expected to fail.
