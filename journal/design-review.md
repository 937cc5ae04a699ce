# Design review

**Problem.** Each package was tested against its author's own assumptions. A review of the whole path, from an outcome file
to a model version, looked for wrong defaults, wrong beliefs about libraries, and logic written twice. It did not read the
C kernel or Raft's election and replication code, which have their own fuzzing and simulation.

The path goes one way: `releaser/client.py`, `gate/release.py` (the five steps), `gate/sequencer.py`,
`signedlog/publisher.py`, `gate/delivery.py`, `aggregator/shard_sites.py`, `aggregator/versions.py`.

## Defaults that changed

| Fault | Change | Rejected |
| --- | --- | --- |
| A client checked a server's authority and host name, but not its role. A site's witness on a gate's host could have received un-noised totals. An auditor's certificate could not: it is for clients only. | The role is checked before the first byte is sent. | |
| A gate that reported no quorum got `ok` and exit code 0 from a one-shot audit, while the witnesses proved that it had logged more. | Exit code 75 whenever site entries are known to exist and nobody serves them. | Exit code 1: an honest gate that loses its quorum just after the witnesses cosign looks the same. |
| An override compared the gate with the mirror only. A restored gate that had lost an undelivered `pause` passed. | The owner's archive is compared too. | Submitting the lost commands afterwards: releases could be admitted in between. |
| A merge read its whole backlog into memory. One that ran out could never succeed, because the backlog only grows. | Sites beyond 2 GiB are deferred whole. | Cutting a site's range, which would separate releases from a later withdrawal. Refusing the merge, which lets one site block all. |
| `--json` printed nothing after SIGINT. A failed `--export` replaced a failed verdict with exit code 75. | Both print the proper object. | |
| A crash between the authority's two files left a pair that `--new-authority` could not load. | It no longer loads the old key. | |

## Assumptions

| Subject | Assumption | Checked against | Result |
| --- | --- | --- | --- |
| Linux | `RLIMIT_CORE` 0 prevents core dumps | `fs/coredump.c` | **Wrong** if `core_pattern` is a pipe. The limit is now 1 byte, which aborts a piped dump. |
| `fsync` | A synced, renamed file is durable | fsync(2) | **Wrong** without a sync of its directory, which certificates, TLS keys and new directories lacked. Configuration files had no sync at all. |
| `fsync` | Stopping the node is enough after a failed sync | Published accounts of Linux; not reproduced | **Incomplete.** The unwritten pages can stay cached and clean, so a restart would read them as stored. They are now dropped, which the kernel may do only in part. |
| SQLite | `ON CONFLICT DO UPDATE` needs no target | The current and an older edition of its UPSERT page | **Wrong** for older releases. The target is now named. |
| SQLite | WAL with `NORMAL` stays consistent, and only `FULL` is durable | `PRAGMA synchronous` | Holds. Derived state uses the first, and the auditor the second. |
| pyarrow 27 | A truncated Arrow file is an error | Experiment | **Wrong** for a stream cut between batches. The reader now requires the end-of-stream marker. |
| pyarrow 27 | Truncated gzip, bzip2 and zstd are errors, and concatenated members are all read | Experiment | Holds. |
| pyarrow 27 | An unclosed CSV quote is accepted, so it needs the sentinel row | Experiment | Holds. |
| OpenDP 0.16 | Our sigma costs at most the charged rho | Its own privacy map, for rho of 1, 2.86e8 and 1e17 | Holds: 0.9999997 to 1 times the charge. |
| OpenDP 0.16 | int64 noise is exact at 2^61, saturates, and comes from OpenSSL | Experiment, the wheel's symbols, and the source of 0.15.1-dev | Holds. A build without `use-openssl` would use Rust's `thread_rng`. |
| PyNaCl 1.6 | Short, long and non-canonical signatures, and the identity key, raise `CryptoError` | Source and experiment | Holds. |
| httptools 0.9 | It refuses two lengths, a length with chunking, folded headers and a bare LF. A callback's error is `__context__`. | Source and experiment | Holds. |
| uvloop 0.24 | A context's `wrap_bio` creates each connection | `sslproto.pyx` | Holds. |
| C2SP, at 5ba5ee8 | The witness's status codes, their order, and a durable write before the reply; the MUST clauses of notes, checkpoints, cosignatures and tiles | The specifications | Hold. |

Deliberate departures from C2SP: checkpoints with extension lines are refused, our witnesses also require a replica
majority, tiles are neither compressed nor cached for long, and cosignatures are Ed25519, not the recommended ML-DSA-44.

## Structure

| Found | Change |
| --- | --- |
| Three atomic file writers, with three different guarantees | `transport/files.py`. Provisioning 40 sites took 1.2, 1.6 and 2.1 s before, and 1.7, 2.1 and 2.0 s with the added syncs, alternating on a shared machine. |
| Record decoding, proposals and rebuilds, in both the signed log and the shard | `signedlog/replication.py` |
| Budget exhaustion tracked both before and after the noise | One loop. A query after the exhausted one may be noised and then discarded. |
| Signing requests, noise preparation, a second plan digest and `rich` | Removed |

Kept: the parsers of policies, proofs and entry bundles, which only tests call, because they read what the product writes.
`OutcomeWriter` keeps its own rename, which must happen under the day's lock.

## Still open

- Clients do not check a gate certificate's serial. A stateless releaser has no trusted copy of the newest roster, so only
  a new authority revokes a replaced replica's certificate for it.
- An audit exits with 0, as `lagging`, if neither the gate nor the witnesses have a quorum, or if only the model log is behind.
- A merge that defers sites for size does not reflect everything that was delivered. `model verify` has no such limit.
- A hand-written witness configuration may omit `peer_urls`. That witness then catches up from the shard alone.

## A review fix that broke a promise

Exiting with 75 whenever the witnesses hold entries that nobody serves failed the quorum-loss fault test: an honest gate
that loses its quorum between the witnesses' cosignatures and storing them is in exactly that state, and audits must
still read then. The fault test stayed as it was. The audit now exits with 75 only if the shard cannot be read either,
and so takes the shard's word that those entries have not arrived. That is weaker than the review's rule. A gate and a shard that collude get `lagging` with
a `stale-view` warning from one audit, and `withheld` from `--watch`.

## The review of 0.2.0

It read the manual's limits against the code, and searched the source for duplicates, dead code, long functions and names. It did not
read the native modules, Raft or the shard's protocol.

| Found | Change | Rejected |
| --- | --- | --- |
| A merge only warned if a site's witnesses did not reply, so a restored shard could hide a withdrawal | The site is [deferred](merge-preview.md) | Deferring a site that has fewer than two of the vendor's witnesses: it would never be merged |
| Three callers chose a refusal by the name of a ledger check | Subclasses of `VerificationError`. The names and codes on the wire are unchanged | New codes, which 0.1.0 would read as an unknown outcome |
| Two packages listed each lazy public name three times | One loader, which tries the modules from the lightest | Parsing the package's own imports, which needs source files at run time. A further dependency |
| Services could call the methods that apply records | `LogView`, a protocol that the type checker enforces | A wrapper, which adds a call to every read |
| The test of a lost receipt had lost its loaded site, and a background merge could take the batch that it counted | It runs both cases | |

| Subject | Assumption | Checked against | Result |
| --- | --- | --- | --- |
| RFC 8305 | Attempts start 250 ms apart, and alternate between address families | A published summary, and CPython's `_interleave_addrinfos`; not the RFC's full text | Holds. Both families come from one `getaddrinfo`, so there is no separate resolution delay |
| `asyncio.staggered` | It cancels the losers and returns each error | Its source in 3.11 | Holds. It does not close a loser's socket, so the caller does. The module is undocumented |
