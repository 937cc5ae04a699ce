# The witness

## Problem

One witness process sees every site's checkpoints, and is the last defence against a fork. It must never cosign
two trees that conflict: not under concurrent requests, not after a crash, and not after its disk is restored.

## Storage

| Option | Why, or why not |
| --- | --- |
| SQLite, one row per log | Detects no flipped bit, and has no value that a marker could name to prove the disk current. Not built. |
| Length-prefixed frames in a hash chain | One corrupt length discards everything after it, fork evidence included. Not built. |
| One checksummed JSON line per record (chosen) | A corrupt line costs one record. The chain over the valid lines' checksums then differs from the marker, so the witness catches up. |

Every start rewrites the file through the compaction routine, so torn tails need no code of their own and
compaction runs constantly. A crash between the rename and the marker write would make a healthy witness look
restored, so the marker names both files' heads during the rename. A test fails each of 99 consecutive disk
operations, with and without power loss.

The marker ID first mixed in a hash of the file, to be safe under a repeated random seed. It bought nothing over
16 random bytes, and was removed.

## Durability before any reply

The size check and the in-memory write have no `await` between them. Every reply then waits for the site's last
write. That includes replies that wrote nothing: a repeat request for the same tree, a 409, a monitoring read and
a peer's query would each otherwise reveal a cosignature, or a size, that a power loss could take back.

## Catch-up

Verification is per log. A log's record names the marker under which it last caught up, so a process restart in
the middle of a recovery leaves exactly the remaining logs unverified. A log that the witness has never seen is
treated the same way, because an empty disk cannot be told from a new log.

- **How many peers must reply.** All of them would stop a rebooted witness whenever one other is down, which is
  the fault that three of four should survive. None would let a partition hide everything. Half (2 of 3) meets
  every quorum and is available whenever a quorum is. The rest, and the shard, get another 0.5 s.
- **What is adopted.** Only a checkpoint with a full witness quorum. Peers usually hold only their own
  cosignature, so the lines of all replies are verified one by one and merged.
- **No background pass.** Logs catch up on their first request. The gates' periodic checks supply that request.
  [One was added later](reboots.md).
- **A wrong guess.** The first tests expected the fourth witness to answer 200 to `old 0` for a new log. It
  answered 409: it had already adopted that very tree from the other three. The tests were wrong.

## Cost

340 logs submitting at once to one witness, in memory, without HTTP or TLS, on one core of an AMD EPYC that was
shared with other work. One Ed25519 verification takes 120 us there, a signature 37 us, and a cached verification
0.4 us.

| Request | CPU | Of which Ed25519 | Syncs for all 340 |
| --- | --- | --- | --- |
| A new tree | 630 us | 400 us (3 verifications, 1 signature) | 1 or 2 |
| The same tree again | 510 us | 400 us | 0 |
| The same tree, first seen with its quorum | 1,000 us | 760 us | 0 before the reply |

A night's 340 checkpoints thus cost a witness about 0.2 s, two thirds of it in Ed25519, so nothing else was tuned.
Those figures are with OpenSSL. With libsodium (49 us and 18 us) the three requests cost 400 to 450, 370 and 720 us.

## Catch-up and returning copies in detail

To catch up, the witness asks its peers and the log's shard. It adopts the longest valid roster chain, unless two witnesses show that no quorum had it, and the
largest checkpoint that has a full witness quorum if that is ahead of its own. It answers 503 for the log until
half of `peer_urls` have replied. A server that stayed silent is left out for 5 s, or until it answers a background request.
Peers reply even while they are catching up themselves.
Concurrent catch-ups share one request. If a server refuses it, each log is requested by itself.

`node move --disk-destroyed` sets the witness's `minimum_serial`, and lists the old TLS key in `keys/destroyed-copies`. The new copy gives its peers a token for each, which
only the signing key can produce. A copy with a lower serial or a listed key that gets such a token from a peer exits with 2, and a file in its `data/` keeps it from starting again.

A witness exchanges tokens with each peer at its start, and then at intervals that double from 1 s to a minute, or to an hour for a site's own witness that
has none to give. Its catch-up also includes an exchange with each peer that has answered none, so a rebooted copy stops before it cosigns if those peers had the token at its start.
Otherwise the old copy cosigns until an exchange succeeds with a peer that has the token. Peers keep the
newest 256 tokens in memory, and anyone can displace them. Two running copies are the one faulty witness that every roster must tolerate.
