# A release's state, from separate facts

Ten bugs had one cause: reports took a receipt for three facts, that the payload arrived, when it did, and that the vendor holds it. Each output then patched that in its own way.

## What a receipt does not show

- It passes a payload that is erased, past retention, lost or declined. The code calls such an event a *waiver*.
- Its time is that of its last entries. A file can follow days later, and a refilled shard signs again with a later time.
- The shard may have lost the payload since.

## Options

| Option | Result |
| --- | --- |
| The shard signs the time at which a file arrived | Rejected unbuilt. It needs a new shard record, a repaired replica has another time, and no auditor can tell such a receipt from an old one, because readers of 0.5.0 refuse a new field |
| The gate stores the time and the log's size with each receipt | Rejected unbuilt. It is exact and replicated, but changes a Raft record and an endpoint, and says nothing of existing receipts, or after a refill |
| The auditor reads the send journals | Chosen. They exist for all of a site's history, and on gates of every release. They are not replicated, so a time can be unknown |

## Rules

`checks/arrivals.py` decides arrival and time. `reports/release_states.py` adds the vendor's copy and the usage, and is the only source of rows.

| Question | Evidence |
| --- | --- |
| Did it arrive? | A version merged it, or a receipt covers it and precedes each of its waivers |
| Does a small payload precede a waiver? | The receipt is older and ends before the waiver's entry, or it is over 600 s older, or the journals have the payload and the receipt's own delivery at the receipt's time, and no omission |
| Does a file? | The journals have every chunk, and one of these holds: the next file's upload began earlier; or the receipt ends before the waiver's entry in the same generation, and no needed file explains that |
| When did a small payload arrive? | At the receipt's time, if that is within 600 s of the entry, or answers the first journalled delivery |
| When did a file? | At the reply that completed it, once all journals are read. A second complete upload makes that unknown, as do a missing reply and a gap before the next file's upload |

No report says that a payload stayed, because a restore removes journal records without a trace. `is_send_recorded` says what the journals have.

## Nothing is taken back

Deriving everything again at each audit failed in two ways: a journal can be lost, and a refilled gate serves a receipt for each delivery, which looks as if it preceded a waiver.
So the state directory keeps the conclusions (`Observations`). Once every journal has been read after a receipt, its releases are decided, and their requests are discarded, which bounds the state.
The requests have their own offset in each journal, so an upgraded auditor reads them from the start without repeating any check.

## What remains

- If a gate and its shard are restored together to before a delivery, its repeat looks like a late first one to a new auditor.
- In a journal of 0.5.0, a failed upload looks like a successful one, so it can date a file after a restore.
- A file's time is that of the shard's last reply, by the clock of the replica that sent it. In a gate of 0.5.0, [a clock that goes wrong](bugs/file_is_dated_by_wrong_clock_or_repeat.md) between the entry and the file misdates it.
- `release` and `fleet status` read no journal, so they [know less than an audit](bugs/erased_payload_is_reported_delivered.md) of an erased file.

Two leads were refuted by reading. A failed upload does not count as delivered when its retention ends, which `test_failed_upload_is_no_delivery_if_no_entry_of_its_log_erases_it` shows.
A backlog's present timestamps claim nothing false, because an entry leaves only after its own checkpoint is witnessed.

## Measured

Two runs of the load with faults, moves, erasures and eight restores of a gate were compared with the recorded traffic. No row was `delivered` or `stored` without its bytes, none was taken back, and each bundle equalled its audit.
After one refill, two times became 1 s earlier, from another receipt. Three times differed from the traffic by a simulated day, because the clock jumped: once during a file's last request, and for two releases between a failed attempt and its repeat.
New auditors after those runs had no time for 195 of 639 delivered releases.

On a busy machine, `benchmarks.verify_bundle --days 600` took 4.3 times its floor in both of two runs, against 3.3 and 3.4 before.

An independent tester (a model) then ran ten loads with moves and erasures, nine of them with restores of a gate. No audit showed a payload as `delivered` or `stored` without its bytes.
Three loads showed [an erasure that a move took back](bugs/move_makes_erasure_overdue.md), and three a `release` that said `delivered`, with its warning, for a payload that never left.
New auditors showed delivered and then erased releases as `unconfirmed` or `lost` only where the sender's journal was lost. Once, the gate's receipt replaced a provisional one and moved four times by up to 2 s.
