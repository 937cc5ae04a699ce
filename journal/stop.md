# Stopping without the outside

## The problem

`policy pause` was an ordinary signed command. It needed the owner's key, and a leader that had passed its rollback check, which
needs a witness quorum. With the witnesses down and a new leader, the command timed out, nothing was stored, and the next release
left when they returned. The vendor runs most witnesses, so the vendor could defeat the site's stop control.

## Options

These were compared by their failure cases. Only the chosen ones were built.

| Question | Option | Result |
| --- | --- | --- |
| Where is the stop? | Append the signed pause without the rollback check | Rejected: a restored gate would fork its log, and the key may be offline. |
| | A file on each replica | Rejected: not atomic, and lost with one disk. |
| | A Raft record outside the tree | Chosen. It is stored in the row of the log's heads, because a row of its own could vanish from SQLite unnoticed. |
| How is a release in flight kept out? | The stop takes the append lock | Rejected: the lock's holder may be waiting for the witnesses. |
| | The leader checks just before it proposes | Rejected: the stop may be proposed and not yet applied. It needs a second commit as a barrier. |
| | Every replica rejects a client's leaves that follow the stop | Chosen. A refill has no attempt IDs, so it passes. |
| What ends it? | Any resume at or after the stop's sequence number | Rejected: a resume that was signed earlier and never logged has exactly that number. |
| | A pause at or after a position that the stop names | Rejected: after a restore the position comes from the client, and can be one that the log never reaches. |
| | A pause that is submitted during the stop | Chosen. It uses up the sequence number, and the ledger's own rule takes over. |
| When may the record be used? | Ask all replicas at the time of the stop | Rejected: it fails with one replica down. |
| | Each leader asks until all have answered once, and commits that | Chosen. The cost is that no replica can be downgraded afterwards. |

## Traps

- The owner's commands share a file lock, and one that waits for the witnesses holds it for 60 s. The stop does not take it.
- A restored gate may show an old pause, which its refill then ends. So `gate recover` repeats the stop before the refill, and a
  repeated stop drops the pause that the gate held.
- A command that is signed while the gate holds a pause would get the same sequence number. The client logs the pause first.

## Withdrawn windows

The rule needs the date of the command. Log time does not advance while the clocks disagree, so the entry's own time can be days
old. When it repeats the previous entry's time, the gate takes the replicas' time on the first checkpoint that covers the entry.
That alone would let replicas that are a year ahead refuse a year of windows, so the next agreed time bounds it.
