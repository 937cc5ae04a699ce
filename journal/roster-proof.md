# The witnesses prove the roster before totals are sent

## The problem

Replaced replicas can pose as a majority to a second or restored releaser whose `replica-serials.json` is stale. Only the witnesses have recorded the replacement,
and a releaser does not reach them. [Earlier attempts](bug-k08_second_releaser_leaks_totals.md) let the leader ask them, which binds no altered program.

## Options

| Option | Why or why not |
| --- | --- |
| Recent cosignatures | A checkpoint names no roster, and a report is public. Old keys could sign the current checkpoint. |
| A signed roster with a lifetime of hours | It leaks for that long, and trusts the releaser's clock. |
| Sending anyway after a timeout | Whoever holds the replicas can cause the timeout. |
| A flag in the file that says whether a proof is required | A stale file lacks the flag too. |
| The gate relays the witnesses' signed reports, bound to the releaser's challenge | Chosen. Replies already cover the request's nonce, so witnesses of 0.4.0 need no change, and no clock is involved. |

The nonce is a hash of the challenge and the gate's salt. Otherwise the machine with the raw data would choose 16 bytes that cross the boundary.
The releaser first sends empty totals, and asks for the proof only if the gate could admit them, so a refused run stays invisible to the vendor.

## Cost

- The command and the API need a third round trip to the vendor. `releaser serve` gets its proof with the path check, 1.5 s before it sends, if that takes under 0.75 s.
- A run during an outage of the witnesses commits nothing. It ends as `pending`, as before, and must be repeated.
- A releaser must be upgraded after its gate.

## What cannot be decided

A releaser with a stale file gets the same replies in both cases of each pair. A restore resets any fact that it could record.

| It must send | It should not send |
| --- | --- |
| Nothing has changed since its backup | An override has replaced the witnesses, and the replicas were then replaced. A quorum of the former witnesses still runs, and has learned of neither. |
| Standard witnesses alone form a quorum, and no replica was replaced | The same, after a replacement. A standard witness holds no roster, and signs nothing but checkpoints. |

The README states both under "Limits".
