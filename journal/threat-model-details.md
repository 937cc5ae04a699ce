# Details of the threat model

What `docs/security.md` summarises, with each request and the reasons, as of 0.5.0.

## Noise

The leader draws exact discrete Gaussian noise by rejection sampling, and adds it in integers.
The log does not record which implementation it used. The default, `"auto"`, uses OpenDP for a query of up to 16,384 values, and the native sampler for a wider one.

| `noise_sampler` | Code | Random source | Evidence |
| --- | --- | --- | --- |
| `"opendp"` | OpenDP's `make_gaussian`, after Canonne, Kamath and Steinke | OpenSSL | The library's proofs and outside review |
| `"native"` | `privacy/gaussian.py` and `privacy/_sampler.c`, 300 lines | ChaCha20, with a new key from the kernel for each draw | This project's proof and tests: enumeration at small sigma, and comparison with OpenDP and the exact probabilities up to the largest sigma |

The native sampler omits values beyond 4,096 sigma, whose total probability is below exp(-8,000,000). If the random source fails, the replica
exits and releases nothing.

The encodings `int8` and `int16` round after the noise, and their exponents depend only on noised values. So they cost no budget, and the plan still fixes a payload's size.

**Neither sampler runs in constant time.** Neither receives the totals, but in OpenDP each sigma of a value's magnitude adds microseconds. Someone who
times one value's draw learns about its magnitude, and with the payload about the total. The differential privacy guarantee does not cover
that. The vendor sees only the sum over a request's values, mixed with two disk syncs and a round of witnesses, so plans of very few
values are the most exposed. The native sampler's time is independent of its values, except for about one in 400,000, which takes a slower path. A process
that shares the leader's cores may observe single values through caches and branch predictors: do not run the vendor's agent on a gate's machine.

### Noise in advance

A releaser announces each release, and the leader draws its noise meanwhile. `release` announces before it reads.
`releaser serve` announces its oldest due day 60 s before the send time, or when its lead time starts if that is later, whatever the rows hold.
It announces again 1 s before the send time. An announcement causes no request outside the site.

| Property | Rule for noise that is drawn in advance |
| --- | --- |
| Use | A draw is removed before it is added to totals. A release that then fails, and every retry of it, gets new noise. |
| Storage | The leader's memory only: no disk, replica, log line or reply. The metric `egressgate_reserved_noise_values` counts the values. |
| End | Overwritten 120 s after the first announcement, and at any change of leader, owner command, stop or new period. |
| Bound | One draw for each query that the ledger would admit, so 128 MiB at most. Repeated announcements draw nothing more, and extend nothing. |

**This lengthens the time in which the leader's memory is sensitive.** Noise and its payload together give the exact totals. Without an announcement,
a memory image of the leader must be taken during the release or after it; with one, an image from up to 120 s before is enough. Overwriting does not reach the
samplers' temporary copies and keys, so disable swap and core dumps on a gate's machines. In return, a draw that ends before the totals arrive adds nothing to the
release's time, so the vendor cannot time it. A compromised releaser gains no noise and no budget; it can keep the leader's cores busy, because totals
that are out of range are rejected after their draw.

## Replaced replicas

A replaced replica's certificate still verifies under the site's authority. Its holder may also have the old address, replay an old
roster, or claim to be an older version. Each client therefore compares the certificate's serial with the roster, on the connection
that carries each request, before it writes the request.

| Client | What a replaced replica could get | Where the roster comes from |
| --- | --- | --- |
| Releaser | Un-noised totals | The answers of a replica majority, at most 2 s old, and `releaser/tls/replica-serials.json` |
| The vendor's operator | A version's weights, and every site's usage record | The answers of a majority of the model log's replicas, at most 2 s old, and `operator/tls/replica-serials.json` |
| Owner | A command that is built on a false policy | Its archive |
| Auditor | Nothing secret; it could serve a false send journal | Its verified copy of the log, from the audit that first reads the replacement |

A follower's own roster may be stale, so each request also states the client's serials. The follower compares them with the certificate on its link
to the leader before it forwards, and forwards neither totals nor a model version without them. The leader checks the client's role and serial
again. Roster views and send journals are never forwarded, so one replica cannot answer for another.

A request that starts after `roster replace-replica` has exited with 0 does not carry totals to the old certificate. There is no fallback:
without a majority's answers, or without its `replica-serials.json`, the releaser sends nothing. `site join` and `roster write-serials` write that file.

The certificates of several replaced replicas can pose as a majority to a releaser that has stored none of those replacements, even while a current
replica is only slower than they are. So the releaser tells the gate which serials it has stored, and the operator tells the model log at each merge.
`replace-replica` revokes at once, but exits with 75 while the unreported replacements form a majority.
Before it sends totals, a releaser also needs a witness quorum's signed reports of the roster, requested at most 2 s before the totals were ready, which the gate relays. So even a stale file
or altered replicas leak nothing, within two limits.

## What crosses the boundary

Every connection is opened from inside the site. Protocol and
Lineage protocol give each schema.

### From the gate

Each of these requests is in the sending replica's journal before it is sent, and audits reconcile the journals with the log.
A verified follower can send one for its leader, and only to a witness or shard of its own roster. To block a gate, block all of its replicas.
Identical requests share a record, which states their maximum count.

| Bytes | To | Derived from rows? | Control |
| --- | --- | --- | --- |
| Payloads: noised values, in the plan's encoding | Shard | **Yes** | Charged, logged and witnessed first. A file's chunks (`/v1/deliver-chunks`) also follow its entry. The plan fixes their size, and the policy caps their bytes. |
| Release entries: time, window, a weekly query's first window, query name, plan, payload and chunk digests, rho, sigma, base version | Shard | Digests of noised values only | Closed schema. The releaser chooses the window, the queries and a 16-bit base version. |
| Commands and approved plans: budgets, pauses, withdrawals, column names, category labels and filters | Shard | No | Signed by the owner. The vendor sees the whole policy. |
| The entries of `erase` and `set-retention` commands (`/v1/add-erasure`) | Former shards | No | Signed by the owner, so a replica alone can erase nothing. |
| Stops: a time, the requester's role and 16 random bytes | Shard | No | Audits list each one. Nothing is released after it without the owner's signature. |
| Period, roster and handover entries | Shard | No | Closed schema. |
| The roster chain: site name, public keys, witness URLs and operators, revoked certificate serials, accepted vendor keys and authorities | Present and former shards, witnesses | No | Signed by the owner. Most requests have only its origin, epoch and digest. |
| Checkpoints and consistency proofs: origin, size, hashes, signatures and timestamps | Shard, witnesses | Hashes of entries only | A witness learns when and by how much the log grows, and never sees an entry. |
| Queries: an origin, a generation, an index, or a range of chunks for a repair (`/v1/mirror-chunks`) | Shard, witnesses | No | Closed schema. |
| HTTP headers: host, content type, length and encoding, roster epoch, a constant heartbeat version, signer's key, a random 16-byte nonce, signature | Shard, witnesses | No | Fixed set. The journal does not cover headers. |

The path checks of `releaser serve` are ordinary rechecks at fixed offsets from a send time. They show the vendor
that a completed day is due, and do not wait for reading to end. A day that is held back is checked only until its fault is found.

A replica that has just started, or has no leader, also queries the witnesses or the shard when an auditor or the owner reads from it, so they see the time of that read.
Before a roster change is logged, replicas send each new witness that the owner has signed the present roster chain and the last witnessed checkpoint, and journal that.
They first open a TLS connection to each new witness URL. For `roster accept-proposal`,
the leader opens one to each new witness and shard URL that the vendor has signed. These connections carry no request, and are not journalled.

The size of a deflated delivery is a function of logged, noised bytes, so it costs no budget and tells the vendor
nothing. The body holds no secret that compression could expose. An observer of the encrypted traffic can estimate the mean number of digits of a
night's noised values from it. Audits check that the deflated size does not exceed the plain one.

### From other programs

These are not journalled. Only the releaser and the agent have access to rows.

| Bytes | From | To |
| --- | --- | --- |
| The roster chain, an origin, a slot, an index range or a version number, with the HTTP headers that a gate sends | The auditor, and the owner's commands that use its settings | Witnesses, shard, model log |
| A version and a range of chunks (`/v1/model-file`, `/v1/model-chunks`) | `model pull` | Model log |
| Witnessed links of the roster chain | `roster rotate-key`, `revoke-certificate` and `replace-replica` | Shard, model log |
| A witnessed checkpoint | The auditor | Standard witnesses |
| Requests for outcome files and for credentials, and for a bucket's region unless its URL gives that or an endpoint. `OutcomeWriter` also uploads rows | The releaser and the agent, if the site uses an object store | That store and its cloud's services |
| A logged withdrawal with its inclusion proof, checkpoint and roster chain, all of which the shard has too | `policy withdraw`, `policy erase` | Model log |
| The log's origin, in a `/v1/known-checkpoints` or `/v1/known-checkpoints-batch` request, for a new log and after a reboot or a lost disk | The site's own witness | Its `peer_urls` (the vendor's witnesses), and the shard |
| The log's origin, in a `/v1/report` request, after it is offered a roster chain that diverges from its own, or for `node check-stop` if it is not mandatory | The site's own witness | Its `peer_urls` |
| A `/v1/fencing-tokens` request, on a fixed schedule and with each catch-up until the peer has answered one, with 32 fixed bytes for each of its copies that was declared destroyed, and 32 that state when the last one was | The site's own witness | Its `peer_urls` |
| An empty `GET /` | `site doctor` | Each outside URL |
| An empty request to `/v1/log-format` | The owner's commands, before the log changes its format | Shard |
| An empty request to `/v1/report`, signed by a random key | `roster set-witnesses` and `node update-roster` | Each new witness URL |
| The enrolment request: the site's name and the owner's public key | The owner, as a file | The vendor |
| A bundle, a report or fork evidence | Whoever exports it | Whoever receives it |
| DNS queries, addresses, TLS handshakes, and the time and size of each request | Every program that connects to the outside | The network |

Rows, unit labels, row counts, file names, input digests, un-noised totals, refusals and error messages never reach the vendor or a witness. Totals travel only
from the releaser to the gate's leader, directly or through one follower, under mutual TLS, and are never written to a disk or a log line.
The leader joins their chunks (`/v1/totals-chunks`) only within one reading, and checks its whole digest, because a mix of two could exceed the clip norm.
A proxy that ends that TLS sees the totals and may buffer them on its disk, so use one that passes TCP through.
A gate serves a file (`/v1/release-chunks`) only for a witnessed entry, because another could be a second draw of noise.
Inside the vendor, `/v1/add-merged-heads`, `/v1/confirm-usage`, `/v1/site-chunks`, and the transfers of versions and merge reports need the operator's certificate, and `/v1/stage-model-chunks` and `/v1/confirm-model-usage` a model log replica's key.

### Into the site

| Bytes | Accepted only if |
| --- | --- |
| Cosignatures and witness reports | They verify under a key in the roster. |
| Receipts, and mirrored entries and chunks for a recovery or an audit | They verify against the site's own tree, or a witnessed checkpoint. |
| Plan proposals and service proposals | The vendor signed them. They have no effect until the owner approves them. |
| A new key or certificate authority of the vendor | The model log's roster chain has it, and the owner accepts it. A key must also equal the published one. |
| Model-log entries, manifests, usage records and models | A witnessed checkpoint commits to them. A model is a safetensors file, which holds no code. |

Lineage protocol says what a site learns of other customers.

