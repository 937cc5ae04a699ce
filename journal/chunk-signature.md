# Hashing each uploaded byte once

**Problem.** A worker hashed each uploaded byte twice with SHA-256: for the request's signature, and for the entry's chunk digests. A pass takes 0.65 to 0.8 ms for a MB, and the target of 250 MB for each CPU second allows 4 ms in all.

## Options

They were compared by reasoning, and only the last one was built.

| Option | Result |
| --- | --- |
| Sign the range's position and length, because the entry determines its bytes | The signature would be valid for an altered body. That body would take a grant and a quota reservation, and a mismatch could not be attributed: a signed refusal blames the site for a proxy, and an unsigned one lets a site send garbage without a charge |
| Verify the signature, and skip the chunk digests | A site could store bytes that its entry does not name |
| A new signature version over the chunk digests, which replies offer | It is sound, but needs an offer for each URL and a retry after a downgrade, like deflated deliveries |
| **A second signature over the chunk digests, beside the first** | It needs no negotiation and no state. It costs 121 bytes and one Ed25519 signature for each request |

The worker hashes the received chunks first. It verifies `egressgate-chunk-signature` with those digests, and later compares the same digests with the entry's.
If that signature is absent or invalid, the request takes the path of 0.6.0. The reply covers the digest whose signature was verified, and the gate accepts either of its own two.

## Why it is as safe

1. The second signature covers every byte of the body, and the same headers: the bytes before `data` by their hash, and the others by digests that the worker computes. So an altered request fails both signatures.
   It gets the same unsigned 403 as before, and the state process never hears of it. Nothing is stored, charged or attributed.
2. The worker stores the very bytes that it has hashed, the end of the body. A site that puts `data` elsewhere gains nothing.
3. The new digest has a prefix of its own. Without it, an intermediary could present the digests as a body under the first header, and get a signed refusal that the gate accepts.
4. A replayed request is as valid and as idempotent as before. Removing or damaging the header only costs the second hash.
5. The header has a fixed length, and the key and the request determine it. The history checker admits it on `/v1/deliver-chunks` only. The body and the send journal are unchanged.
6. The body is decoded and hashed before its signature is verified. Anyone could cause that decoding before, with a key of their own. The hashing has moved from a thread to the event loop, in steps of about 1 ms.

**Wrong guess.** The gate was expected to save a hash too. Its send journal records the SHA-256 of each body, so that pass stays. It already has the chunk digests, so it gets no new one.

## What it gained

The commits before and after it ran alternately on a quiet machine of 32 cores, three times each.

| Benchmark | Figure | Before | After |
| --- | --- | --- | --- |
| `ingest_scaling --nodes 2 8 --seconds 12` | Two nodes, MB for each CPU second of a worker | 272, 278, 283 | 335, 327, 361 |
| | Eight nodes, the same | 206, 214, 217 | 251, 240, 256 |
| | Two nodes, MB/s | 538, 548, 559 | 658, 643, 713 |
| | Eight nodes, MB/s | 1,470, 1,660, 1,552 | 1,744, 1,604, 1,881 |
| | The ratio of those two | 2.7, 3.0, 2.8 | 2.7, 2.5, 2.6 |
| `vendor_load night --rounds 2`, on eight cores | Files of 1 MB on disks, MB for each CPU second of three replicas | 40 to 43, median 40 | 40 to 51, median 43.5 |
| | Files of 16 MB, the same | 75 to 85, median 80.5 | 76 to 95, median 88 |

A worker gains a fifth. It meets its target with two nodes, and with eight in five of six runs, if those below count. The disks' gain is within the noise, and **files of 1 MB still miss their target of 50.**
Only one of the three replicas hashes an upload.

## Why eight nodes are not 3.2 times two

**The ratio still misses its target, and has fallen, because two nodes gained more.** A worker's CPU second carries a quarter less with eight nodes. Smaller requests and a grant for each worker were the first suspects.
As a control, four independent vendors of two nodes each ran at once, on eight cores each (`--nodes 2 --sites 60 --clients 5 --seconds 12`), and then one of eight (`--nodes 8 --sites 120 --seconds 8`).

| Eight nodes | MB/s in all | MB for each CPU second | MB in a request |
| --- | --- | --- | --- |
| In four vendors, which share only the machine | 1,850, 2,073, 1,950 | 243 to 273 | 2.7 |
| In one vendor | 1,696, 1,718, 1,904 | 253, 258, 259 | 2.1 |

So nodes that share nothing lose as much for each CPU second, and reach only 2.8 to 3.2 times the 658 MB/s of two. One vendor has 83% to 98% of their rate.
Most of the miss is therefore the machine's, perhaps through shared physical cores or memory bandwidth. The rest is idle time: the workers of one vendor were busy for 83% to 92%. The target needs a run on separate machines.

## What is left

A profile of one worker, on a busy machine, has 28% in AES and SHA-256, 23% in the interpreter, 14% in the kernel, 11% in copies, and 15% in obstore's threads, mostly as the kernel's time for sending.
By the code, a byte is copied six times between the socket and its body: into OpenSSL's buffer, into its record, into a record's `bytes`, into a read's, into the parser's part, and into the body.
So removing one would gain about 2%, and fresh pages cost as much. Neither was tried.
