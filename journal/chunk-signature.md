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
