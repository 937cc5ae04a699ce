# Transport: handshakes, HTTP and finding the leader

A witness and a shard leader are single processes that see all 340 sites in the same second, so their CPU per
connection and per request is serial time in the night. All figures are from a shared 32-core virtual machine with
OpenSSL 3.0.19. Its load moved absolute times by up to 2x, so only figures from alternating runs are compared.
`python -m benchmarks.primitives` measures the current code.

## The handshake cost was the key exchange group, not the key type

A handshake took 3 to 5 ms of CPU per side, 30 times a signature verification. The first guess was certificate
parsing, so we varied the certificates:

| Mutual handshake in memory, one run | Client, ms | Server, ms |
| --- | --- | --- |
| P-256 certificates | 4.9 | 4.6 |
| Ed25519 | 4.9 | 4.6 |
| RSA-2048 | 5.0 | 4.8 |
| P-256, resumed session (no certificate at all) | 3.7 | 4.1 |

Resumption costing 80% ruled the certificates out. The host's OpenSSL configuration lists P-384 first, and OpenSSL
3.0 has no fast code for it. Each change by itself:

| Change | Client, ms | Server, ms |
| --- | --- | --- |
| The host's list | 2.98 | 2.77 |
| The client offers P-256 (chosen) | 0.84 | 0.79 |
| The same with no client certificate, as across the boundary | 0.75 | 0.35 |
| Another run: P-256, then X25519 | 0.93, 0.80 | 0.90, 0.76 |
| Another run: two session tickets, then none (chosen) | 0.91, 0.93 | 1.19, 0.90 |

On a host with OpenSSL's default order (X25519 first) the first change gains nothing. Python 3.11 can select only one
group, and P-256 is the one that RFC 8446 makes mandatory, so we gave up X25519's 0.15 ms to work behind any proxy.
Servers keep the host's list. Selecting a group also forgoes OpenSSL 3.5's post-quantum default and can conflict with
a host's policy, hence the setting `key_exchange_group`.

Certificates are P-256 because the key type made no difference and it is the more widely accepted. Go's `crypto/tls`,
curl and Squid connect with these settings. A context takes about 1 ms to create, and 40 ms with the system's roots.

## Warm connections against resumption

`benchmarks/alternatives/tls_resumption.py`: 340 sites send one signed request each to one server at once. Three
alternating runs:

| Design | Server CPU for the burst, ms | Client CPU per site, ms |
| --- | --- | --- |
| Full handshake on demand | 286, 228, 230 | 1.67, 1.64, 1.07 |
| Resumption on demand | 265, 307, 289 | 0.99, 1.27, 0.89 |
| Warm connection (chosen) | 69, 72, 48 | 0.22, 0.18, 0.14 |

We expected resumption to be a fair second. It saves the server nothing: TLS 1.3 still does the key exchange, one P-256
signature is cheap, and a ticket has to be decrypted and another issued. Warm connections cost the server about 50 KiB
each, 17 MiB for 340 (up to 330 KiB each in earlier runs), and no timer.

Two things followed from having no idle timeout:

- A certificate is checked only in the handshake, so a connection opened with a leaked one would have outlived a change
  of authority. A reload that removes an authority now closes connections, and an authenticated one lasts at most a day.
- A caller that needs three of four witnesses may cancel the fourth request. With aiohttp that closed the connection.
  The exchange now finishes in the background and the connection returns to the pool.

## aiohttp against httptools

The first version used aiohttp on both sides; a4d63cb has it. The replacement is about 680 lines of connection
handling around llhttp, the parser that aiohttp also uses. Range of three or four alternating runs:

| CPU | aiohttp | httptools |
| --- | --- | --- |
| 300 B echo, client, µs | 275-350 | 97-138 |
| 300 B echo, server, µs | 220-317 | 102-143 |
| 64 KiB upload, server, µs | 378-469 | 114-178 |
| 1 MiB upload, server, ms | 3.6-4.0 | 3.1-4.2 |
| 8 MiB upload, server, ms | 29-30 | 20-24 |
| 1 MiB echo, server, ms | 3.6-5.2 | 7.1-8.8 (worse) |
| Importing the client, ms (wall time) | 132-199 | 10-16 |

The floor is a frame over the same TLS: 35 to 55 µs per side. The import was the largest gain, because every `release`
command pays it. aiohttp also resends a GET on a stale connection, which would have escaped the send journal, and needed
a middleware to stop it.

**The server, tried again by itself** (`benchmarks/alternatives/aiohttp_server.py`, aiohttp 3.14, three alternating runs on a busy
machine). A 900 B request took 159 to 192 µs against 109 to 140, and a process's start 0.55 to 0.61 s against 0.29 to 0.36. Those 50 µs
are about 3% of a delivery and 1% of a night, so speed alone does not justify our server. It stays for its bounds, which the adapter
lacks and would have to rebuild inside aiohttp's protocol class: eviction of the least recently used connection, one limit on all
buffered bodies that drops the largest, a timeout for a partial request but none for an idle connection, and closing connections
when a certificate ages or an authority is removed. Both parse with llhttp, so no parsing code of ours faces the internet.

The large echo is slower because glibc returns the freed buffers to the kernel and faults them in again: with higher
malloc thresholds it took 2.0 to 2.7 ms. A list of chunks instead of one buffer did not help. No endpoint has a large
body in both directions, and the thresholds would cost memory in 1,020 processes, so we left it.

The resumption benchmark found a bug in the new server. It took unsent output as a sign of a pipelining client, and a
pending session ticket was enough to refuse a valid request. It now uses the transport's flow-control callbacks.

## Finding the leader

A paused leader accepts connections and never answers. Short timeouts would abandon a merely slow leader and cost a
handshake each time. So the client keeps its request open, and after one election timeout also polls the others every 40 ms.
On a virtual clock it finds the successor within 50 ms of an election that ends 1 to 2 s after the call began, and opens no
second connection for a reply that takes 0.99 s.

- The first version let each hint postpone that polling. Two members with stale hints to each other then hid the real
  leader until the timeout. A hint to a member that has already failed no longer postpones it.
- With a fixed 40 ms, 340 gates saturate the two surviving shard replicas, and the election's own frames queue behind them.
  The backoff now adds four times the latency of the refusal. In a queueing model of 340 clients (not a measurement of a
  cluster), the median queue delay fell from 62 to 12 ms at 0.3 ms per refusal, and from 299 to 80 ms at 1 ms. The last
  delivery finished at the same time. The first refusal is exempt, because its latency is mostly the handshake.

## Long polls behind a slow gate

Polling finds a paused leader's successor quickly, but a leader that is merely slow costs 50 complete requests a second, just
when the machine has no time for them. A releaser now names the overdue member in a header, and a follower holds the request
until it knows another leader, for 2 s at most. A follower that wins the election serves the request that it holds.

| Case | Polling | Long polls |
| --- | --- | --- |
| A night with the shard paused for 3 s: CPU for each site, ms (two fleets of 42 sites side by side) | 152 | 82 |
| Of which the followers; the releaser | 53; 52 | 18; 16 |
| Outage after a pause, ms (8 trials; the polling run also lacks the changes of `cold-operations.md`) | 1,038 | 1,027 |
| Outage after a kill, ms (the same runs) | 87 | 71 |

Nights of up to 2 s on three cores showed no gain, probably because single calls stayed under a second. Gates still poll their
shard, because the header would widen the closed schema of what leaves a site.

## Replication links

Dead links are left to the kernel (`TCP_USER_TIMEOUT` of 3 s, and keepalive probes), so the transport adds no wake-up to an
idle process. A test that drops every packet sees the disconnect after 3.3 s. Both ends dial, so a restarted member does not
wait for its peers' backoff. We considered closing one of two simultaneous links, but a member cannot tell a simultaneous link
from a stale one that its peer's power loss left behind, so both stay.

## A wrong measurement

A thousand threads calling `fdatasync` showed a median of 1.8 ms. They were queueing on the GIL, not on the disk. A thousand
processes show 38 ms (p99 155 ms) at the same 23,000 syncs a second.
