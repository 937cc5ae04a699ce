# The witnesses prove the roster before totals are sent

## The problem

Replaced replicas can pose as a majority to a second or restored releaser whose `replica-serials.json` is stale. Only the witnesses have recorded the replacement,
and a releaser does not reach them. [Earlier attempts](bugs/k08_second_releaser_leaks_totals.md) let the leader ask them, which binds no altered program.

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

- A release needs a third round trip to the vendor. `releaser serve` gets its proof with the path check, 1.5 s before it sends, if it arrives by then.
- A run during an outage of the witnesses commits nothing. It ends as `pending`, as before, and must be repeated.
- A releaser must be upgraded after its gate.
- A client's concurrent releases share one proof. With one each, a burst of 150 at slow witnesses did not finish in 60 s; it now takes 15 s, against 12 s in 0.4.0.

## What cannot be decided

A releaser with a stale file gets the same replies in both cases of each pair. A restore resets any fact that it could record.

| It must send | It should not send |
| --- | --- |
| Nothing has changed since its backup | An override has replaced the witnesses, and the replicas were then replaced. A quorum of the former witnesses still runs, and has learned of neither. |
| Two quorums share only standard witnesses, the rest of one is down, and no replica was replaced | That quorum has cosigned a replacement. A standard witness holds no roster, and signs nothing but checkpoints. |

The shard has since [decided the second pair](bugs/standard_witnesses_prove_no_roster.md). docs/security.md states the first.

## Independent check

A second reviewer (a model) agrees that both pairs cannot be decided. The second limit was stated too narrowly: two standard witnesses of four already suffice.
The tests with `assume_fresh_proof` keep their assertions, and their state still arises if an outage begins after the proof.
The upgrade tests are weaker, because an upgraded releaser sends nothing to a leader of 0.4.0. That stays, since altered replicas could claim that version.

Medians in milliseconds, for 20,000 rows through a proxy with a round trip of 100 ms. Both versions ran at the same time on a busy machine, so compare only within a row.

| Form | 0.4.0 | With the proof | Runs |
| --- | --- | --- | --- |
| The command, with the proof after the reading | 908 | 1,097 | 5 |
| The command, with the proof during the reading | 625 | 732 | 5 |
| The command, with the proof during the import of pyarrow | 602 | 695 | 20 |
| The same, with no delay to the vendor | 410 | 457 | 20 |
| `ReleaseClient.release`, whose reading is far shorter than a round trip | 269 | 370 | 5 |
| `submit_totals`, after a pause | 255 | 363 | 5 |
| `submit_totals`, in a series | 256 | 262 | 16 |

In seven traced commands, the proof had arrived before the reading began, and the one release request took 242 to 276 ms, against 243 to 265 ms in 0.4.0.
The API has nothing to overlap on a small night, and stays one round trip slower unless the program calls `request_path_check` just before.
A proof with `announce_release` was rejected, because programs rely on that call being invisible to the vendor. The overlap's cost is that the witnesses see when a manual run starts, even one whose files are then refused.
That reveals the reading's duration, which no noise covers, and broke a test of 0.4.0's behaviour. So both overlaps (`c39128ff` and `8a52f9f5`) were removed again, and a manual run costs the round trip.

In simulation, a release was delivered with a witness down, black-holed, slow, restored or emptied, with one or two replicas cut off from the vendor, and across an outage of 20 s.
A quorum's slowness counts twice: at 6 s for each request, 12.3 s instead of 6.2 s. So witnesses that need about 30 s now exceed the default timeout. Three defects were fixed:

- Each hedged copy of the request started its own proof. With witnesses that take 1.5 s, a release sent 56 requests. It now sends 18, against 9 in 0.4.0.
- `egressgate_is_delayed` stayed 0 in an outage, because nothing was committed. A failed proof now starts a round.
- The first path check fetched a proof that expired unused.
