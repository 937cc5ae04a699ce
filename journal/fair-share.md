# Authorise first, then give each site a share

**Problem.** A shard decoded a whole delivery before it looked at the signer, and served requests in order of arrival. Measured on a
local cluster, on a busy machine, one run each, while another site read its mirror head every 10 ms:

| Load | Other site's latency, 0.1.0 | Now | Leader's peak memory | Elections |
| --- | --- | --- | --- | --- |
| One 57 MiB body of empty leaves, unknown key | max 1,097 ms | max 299 ms | 578 MiB, now 122 | 1, now 0 |
| Such bodies on 4 connections for 3 s | max 5,800 ms | max 202 ms | 726 MiB, now 289 | 1, now 0 |
| An enrolled site reads on 200 connections | median 75 ms | median 1.7 ms | | |

## Authorising

The signature covers the body, and the roster chain that authorises the signer is inside it. Released gates fix both facts.

| Option | Result |
| --- | --- |
| Decide on the signer header before reading the body | The header is not authenticated yet, and a site's first delivery comes from an unknown key. |
| Make only `leaves` a `msgspec.Raw` | `roster_notes` can hold millions of strings too, and a repeated `leaves` key is decoded each time. |
| **Split every field into `Raw`, authorise, then decode each field once** | Chosen. The message types and handlers are unchanged. |

A bound on the leaf count was not enough: 131,072 empty leaves are 640 KiB, and the conflict check hashes them all. A minimum entry size
makes the work proportional to the size. The JSON decoder checks a length after building the array, so JSON bodies get a 2 MiB limit.
A chain under another vendor's key is refused unverified, because anyone can sign 256 links and the verifier caches them.

What remains of the first row is one pass over the body to find its fields. Failed large requests of all unknown keys share one account,
so that pass happens at most once in 3 s.

## Sharing

| Option | Result |
| --- | --- |
| A concurrency limit for each site | Ignores size, and one request at a time can still fill the loop. |
| Charge measured CPU time | Handlers interleave at each `await`, and the simulator would no longer be deterministic. |
| Refuse at once when over a rate | A refusal costs a signature check, nearly as much as the answer, and invites the next request. |
| **A token bucket that delays** | Chosen. A connection has one request in flight, so a delay slows the sender. |

Accounts are split where one party could spend another's credit: by endpoint on a shard, so that an auditor never delays a delivery; and
on a witness, new checkpoints from replayed ones and a replica's reads from public ones. A key loses its site's account when a request fails.

When bodies filled the server's memory, the newest was refused, so nine slow uploads excluded everyone. The largest incomplete one goes now.

**Cost.** The first version split and authorised every request, and `benchmarks/vendor_burst.py` showed about 70 µs more loop time for a
mirror-head request of 225 µs. A known signer's body of up to 64 KiB now goes straight to its handler, which authorises anyway. Timed
alone, that path takes 5.5 µs, a signer's first request 90 µs, and a witness's share 3 µs.
