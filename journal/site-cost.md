# A site's CPU time and memory, from its totals to the commit

**Problem.** For an adapter of 1,081,344 values, a gate leader took about 0.6 CPU seconds, so 340 sites on 32 cores were CPU-bound.
`python -m benchmarks.adapter_release` measures one site by role, from the announcement to the receipt. All figures are from four cores of a loaded machine, where equal runs differ by up to 30%.

## What each change gained

| Change | CPU ms for int8, before and after | Compared |
| --- | --- | --- |
| [A new exact sampler](native-sampler.md), with a thread for each 2^20 values instead of 2^14 | Leader 634 to 231 | In sequence |
| Encoding blocks in C | `add_noise` 8.8 to 4.5 | In a loop |
| That, and huge pages for the totals | Leader 231 to 197, while the unchanged followers fell by 8% | In sequence |
| Full ranges between replicas, instead of a quarter of the file in flight | Leader 190 to 174, two followers 57 to 44 | Concurrently |
| One copy of each range of totals in the releaser, instead of two | At most 4 | With the next row |
| Dropped: a `memoryview` field, which is decoded without a copy | Leader 160 to 161 | Concurrently |

The leader's CPU ms, before and after all of these and the concurrent work on the transport. The second run had the higher load.

| Values | int8 | int16 | int64 |
| --- | --- | --- | --- |
| 270,336 | 158 to 116 | 178 to 117 | 213 to 196 |
| 1,081,344 | 584 to 219 | 808 to 244 | 975 to 418 |
| 4,190,208 | 2,351 to 453 | 2,483 to 581 | 3,102 to 1,177 |
| 16,760,832 | 8,134 to 1,507 | 8,229 to 2,362 | A change of leader, to 5,037 |

The profile is now flat. Of a leader's 170 ms, about 50 are those of any release, 50 receive and hash the totals, 20 draw and encode, and the rest store, replicate and deliver the file.
Sampling, hashing and TLS alone would take about 45 ms.

## Memory

Each call's monitor referred to itself, and a refusal's traceback to its own frame. Those cycles kept every request body, and a reading's un-noised totals, until a garbage collection.
`malloc` also kept a noise array for each worker thread, so noise now has its own mapping. After 11 adapters, a leader's private memory was 86 MiB and is 35, against 18 at its start. A releaser's grew by 63 MiB, and grows by 31.

## Not built

| Option | Estimated gain for a site | Why not |
| --- | --- | --- |
| Totals in the fewest bytes that hold them, usually 4 of 8 | 45 ms | The upload's duration would depend on un-noised values, and the vendor sees when `releaser serve` delivers |
| Five bytes for every total, and a list of exceptions of fixed size | 26 ms | It needs a second format beyond 32,768 units, for about 5% of the night's CPU time |
| Poly1305 for the totals' SHA-256 | 10 ms | The command would have to import `cryptography` |
| Seven chunks in a request instead of four | 12 ms | Two concurrent requests would take 14.7 s at 1 Mbit/s |

## The command's start-up

`egressgate release` takes 0.6 CPU seconds for four contracts, against 0.15 for the API. The difference is 493 imports. The largest is `pyarrow.lib`, with 9%, and no other exceeds 1.5%.
A label column that is not a dictionary adds `pyarrow.compute`, with 30 to 50 ms, which only a private module of pyarrow would avoid. Nothing was changed.

## The small night is still slower than in 0.4.0

`benchmarks.fleet_night --sites 5 --rows 30000 --nights 7`, in three alternating runs:

| Version | p99, ms | CPU ms for a site | Of that, the leader | The witnesses |
| --- | --- | --- | --- | --- |
| 0.4.0 | 182, 168, 161 | 114, 110, 111 | 43, 42, 40 | 8, 8, 7 |
| `09b31098` | 200, 186, 167 | 132, 123, 114 | 52, 48, 43 | 11, 11, 10 |
| The same, with `noise_sampler = "native"` | 166, 187, 191 | 106, 119, 123 | 33, 37, 37 | 11, 12, 12 |

Profiles of both versions attribute nearly all of the difference to the [roster proof](roster-proof.md): two more calls to the gate, and a signed request to each witness.
The only other cost of that size is OpenDP's draw of the 712 values. It stays, because narrow queries use the sampler with outside review by default.

## Totals before the send time

With 21 sites on six cores, the upload of the totals took 0.23 to 0.28 s of the 0.5 s from the send time to the commit. A prototype, which is not in the product, starts it 1 s before the send time, after the last read of the policy.
In three nights of 12 sites, that removed the phase. Its rules:

- It waits for the roster proof of the last path check, and requests none, so the vendor sees no further request.
- Reading that ends in the last second would start the upload late, and so show in the release's time. A day whose totals need chunks then goes at the next send time.
- An upload that is incomplete at the send time resumes after the release request, as after a change of leader.

An earlier upload would need a second proof, and would precede the last listing and the check for a pause. The leader's bulk connections to its followers still open after the send time.
