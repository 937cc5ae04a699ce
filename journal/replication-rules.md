# The rules for calls, elections and restores

The complete rules at 0.5.0, with their reasons. `docs/failover.md`, `docs/architecture.md` and `docs/shards.md` keep what an operator needs.

## Calls

One function, `run_call` in `transport/calls.py`, chooses among the servers and paths of a call until it has enough answers.

| Situation | What the client does |
| --- | --- |
| Nothing is wrong | It asks the leader, all witnesses, or one shard replica. Each client has its own order of the replicas, which spreads the fleet. |
| An attempt takes twice the usual time, and at least 0.2 s | It keeps that attempt running, and starts another, usually on a new connection. The delay then doubles. |
| The server's kernel has acknowledged the request | It sends that server no copy for 0.6 s, because the request may be in its queue. |
| A connect, a request or a keepalive probe gets no acknowledgement for 2.5 round trips, and at least 0.2 s | It counts the connection as lost, and starts another attempt on a new one. It probes a silent connection each second. |
| A repeat is answered before its original | It replaces its older idle connections to all servers, because a firewall forgets them together. |
| An attempt fails | It tries another server, then another path. It returns to the first after a backoff of up to 0.5 s, or 5 s in a long outage. |
| A server or path failed in an earlier call | It comes last, until a cheap request shows that it has recovered. |
| A follower could not connect to a server either | That follower relays nothing to the server for 1.5 s, unless the server responds on another path. |
| A witness's machine acknowledges no packet | A shard replica with the same host name comes last for the next delivery. |
| A transfer is slow, but makes progress | It waits. A transfer that used to be faster gets one copy, and no other while they together move 20 kB/s. |
| A request has chunks | It waits ten times the previous one's time, usually between 1 and 6 s, and then sends one copy. A machine that acknowledges no packet gets about 2 s. |
| A server sends heartbeats for a queued request, or a gate's leader at each commit of a slow release | It waits until they stop, or for half of the call's time. |
| A server says that it is busy | It asks the next server, and returns on the same connection when told. |
| One server is slow, and a hedge's server accepts the connection but stays silent too | It waits at least 3 s before the next attempt, because a copy only adds to an overload. |
| A TLS handshake stalls, but its packets are acknowledged | It starts no second handshake with that server for 10 s. |
| The client's own machine is saturated | It waits up to 1 s longer, or 0.2 s for a leader, unless the connection is lost. |
| The sync of the send journal, which precedes each attempt of a delivery, is slow | The delivery's timeout grows from 5 s to twice the time of that sync, up to 10 minutes. |
| A name lookup is slow or fails | It uses the last known address after 0.25 s. No timeout discards a lookup. |

A proxy's buffer hides progress, so a new leader behind a slow link can send its first two ranges of entries more than once.
`egressgate_mirror_hedges_total` counts a replica's extra attempts at the witnesses and the shard.

A link between replicas is replaced when the other machine acknowledges nothing for 0.2 s, and its latest messages are sent again. A follower
tries a new connection before it gives up on its leader, so a firewall that forgets or resets a link causes an election only if reconnecting is slow too.

## Large payloads

Payload files, models and large totals travel in chunks of 128 KiB, up to four in a request, on connections that carry no consensus.
A transfer resumes after a failure, and its timeout restarts with each chunk. The chunks in flight take about 3 s at the measured rate,
and are at most 16 MiB, or a quarter of a file of 1 MiB or more. A reset loses only those.

Distant connections are paced, and use BBR if the host allows it. On a gate's machines, list `bbr` in `net.ipv4.tcp_allowed_congestion_control`: it halves the upload's time on a congested path.

## Before a release

A release needs three round trips to the vendor: for the roster's proof, the cosignatures and the receipt.

- `releaser serve` has the leader recheck the witnesses and the shard, 10 s and 1.5 s before the send time of a due day. So dead connections are
  replaced, failed servers are known, and the roster is proven, before the release starts. The leader omits the second check if the first took over 1.5 s.
- The API and the command cause no outside request unless the gate can admit their totals. `release` gets its proof while it reads. Once the totals are committed, the leader connects to the shard while it asks
  the witnesses, or probes its open connection.
- A delivery of up to 128 KiB is deflated, so that a usual night fits TCP's initial window.

While a shard replica is suspect, an idle leader's recheck interval for the shard starts at 3 s, because the
fleet loads the other replicas until it finds that this one has recovered.

## Replacing a leader

| Fault | Evidence | Detected after |
| --- | --- | --- |
| The leader's process exits | Its connections close, and a new one fails. | At once |
| The leader hangs or is cut off, while a client waits | The client's request reaches the followers, and their probes get no answer. | About 0.4 s |
| The leader hangs or is cut off, while the group is idle | The election timeout expires. It doubles with each term that elects no leader, up to 128 s or the time of four syncs. | 1 s |
| The leader's syncs are slow | The followers that it reaches sync an entry, and the leader lags by three times their own time. | 0.3 s |
| The leader of five is cut off from two followers, and a third has slow syncs | The fourth syncs an entry, and the commit lags by three times its time. | 0.3 s |
| The leader missed a key rotation | Its `key_directory` lacks a key of the roster, and a follower has all of its own. | At once |

A follower waits one round trip longer for its leader, and two for each member that may stand before it.
On a saturated machine the fast detectors wait up to 2 s longer. A fault that all replicas share causes no election.
The bytes of a file's transfer count as heartbeats for up to 4 s.
Small requests pass a file's transfer. In log formats 1 and 2 they wait behind a large release, which keeps its leader while 16 KiB of it arrive every 1.8 s, unless `policy pause` is waiting. While every sync takes over a minute, an election can take 20 minutes or more,
and with syncs of several minutes a group may make no progress.

## Storage

A replica's log of records is its only source of truth, and is never compacted. Tree hashes, the key index and a ledger snapshot are
derived from it into SQLite. Every derived row has a checksum, and a damaged database is rebuilt from the log. Damage to
the log itself is repaired from peers. So is an unreadable page, but nothing that was acknowledged is discarded for one, because the error may pass.
So a lasting read error stops its node, until its data directory is emptied, if it is in a witness's state, the `identity` file, an entry that no peer has, or the
last page of a shard's log. The send journal is history too, and is never rotated.

### Payload files

In log format 3, a payload of over 16 KiB is a file in `data/payloads/`, and its entry lists the digests of its chunks.
Files and large totals move in resumable requests of at most 1 MiB, apart from consensus.

1. The ledger never reads a payload, so a missing file refunds no budget.
2. A replica appends an entry, or becomes verified, only with its files synced, unless no member has them. It checks their sizes when it starts,
   and their digests at each read and in the background. It repairs them from its peers or the shards.
3. A chunk leaves only after the witnesses have cosigned its entry and a shard majority has stored that.
4. No delivery or refill of entries waits for a file. If no replica and no shard has one, the gate logs its loss.
5. A receipt ends before the first file that is neither on a shard majority nor lost.
6. A file without a committed entry is a second draw of noise, so files are served only by a witnessed index. A replica deletes such a file once
   its log covers the heads of the witnesses and the mirror. Totals never reach a disk.

## Old and empty disks

Plain Raft loses acknowledged writes when one disk is restored from a backup, which here would refund budget. So a
replica is **verified** only while a marker on tmpfs matches its storage. A process restart keeps that status; a reboot,
a restored backup or an empty disk loses it. A quorum is a majority of verified members, or all members. An unverified
replica signs and serves nothing until every member has acknowledged a record that names its new incarnation.
A replica with a damaged entry counts as unverified until a peer's copy replaces the entry. It stays unverified if it discards an entry or restarts before that repair.

This is safe while fewer than half of the members have lost data and are not verified again. It costs
availability during a reboot.

Beyond that bound the log fails closed. Each new leader, and each leader after a quorum without a verified majority,
admits and signs nothing until a witness quorum reports prefixes of its log. If a witness proves a longer or different
history, the log halts until its owner runs `egressgate gate recover`. A standard witness proves nothing, so it takes two of them, or a mandatory one.
After an election without a verified majority, which includes a gate's first, it also admits no release until it has read its mirror's head.

The mirror is the second source of that proof, and covers witnesses that were restored too. A leader's first delivery waits for the
witnesses' reports and for the mirror's head, and nothing is sent to a mirror whose head is not a prefix of the log. If the log's own keys
signed that head, under the roster in force at its size or a later one, the log halts (`signedlog/mirror_check.py`). A gate commits that
proof, so that it also halts later leaders that cannot reach the shard. A halted gate delivers nothing. A recovery copies each generation from every
shard that the site has used (`signedlog/mirror_copy.py`), and so does a background task for generations that have ended (`gate/late_entries.py`).

Only what a quorum witnessed is history. Once a later checkpoint has abandoned the branch that one witness holds, its report halts nothing
and is no fork (`ledger/abandoned_branches.py`).

The model log is mirrored on the first shard, and stores each leaf there *before* it asks the witnesses. They never hold more than the
mirror, so `egressgate model recover` refills it (`signedlog/refill.py`), and starts no successor. If the mirror is absent, has lost entries too or has
diverged, the command refuses.

Another group's disk is not an old one: its longer log would win an election. So each node has a **group identity**: its log's first
origin, its shard's name and vendor key, or its witness key. Before it opens a data directory, it checks the directory's `identity`
file and its content (the genesis entry, the mirrored enrolments or the stored cosignatures), and exits with 2 if either names another
group. Peers compare identities in the TLS handshake, through ALPN.

## Settings outside the tree

A stop begins as a replicated setting: a Raft record that adds no leaf, and so needs no signature, witness
or rollback check. Every replica rejects a release that follows it in the Raft log. The leader removes the setting once the stop's own entry is witnessed.
A leader uses a new kind of record only after
all replicas have once reported that they support it, and commits that fact too (`signedlog/features.py`).

## Time

A leader does not use its own wall clock for the log. It takes the time that a replica majority has reached, provided
that a witness quorum is within 300 s of it, and extrapolates with the monotonic clock. It measures again with every
checkpoint, at least hourly when idle, when its wall clock jumps, and before it refuses a future window or an exhausted
budget. Releases wait while the clocks disagree. Owner commands then get the latest time in the open period that both quorums have reached;
only a withdrawal of later windows waits. Without witnesses or a recent agreement, only a withdrawal of windows up to the log's date commits.
Around midnight, a round waits up to 1.5 s longer for each quorum to have the same date, so that one wrong clock does not decide it.
It waits as long for every replica while one replica's clock is over 300 s behind the witnesses'.
If the replicas still differ, a withdrawal takes the date that one of them and half of all cosigners have reached.

## Shards: Rules

| Rule | Code in `shard/` |
| --- | --- |
| A replica stores only leaves that extend its own prefix. The one that takes a delivery verifies its signatures; each replays the ledger. | `site_endpoints.py`, `store.py` |
| Every answer is a state that a majority has synced and held exactly at some moment during the request, so it cannot disappear. | `quorum.py` |
| Only verified members count in that majority, so each answer includes every earlier one. | `quorum.py` |
| Two replicas that differ send each other the missing records, during a request and once a second in the background. | `exchange.py`, `repair.py` |
| After a reboot, or with an old, empty or damaged disk, a replica is verified for a site only once it has caught up on that site from all its peers. They first stop counting its earlier answers. | `verification.py`, `record_log.py` |

A delivery takes one round trip between replicas and one sync, on whichever two finish first. A request that finds no majority within
2 s gets 503. It gets that at once if it lacks only a peer that has stopped answering.

This is safe while fewer than half of the replicas have lost data and not caught up. Beyond that, gates refill their mirrors.

## Shards: One replica down and another rebooted

Every request gets 503 until the first replica returns or is replaced. Gates keep their logged releases, and deliver them then.

## Shards: Receipts

A receipt's time is the clock of the replica that took the delivery. If a gate sent one delivery to two replicas, each may sign its own
time for that size. The gate commits one receipt, and all audits use that one. An audit that has not read it yet shows the shard's receipt, and replaces
it afterwards. If the gate loses its receipts and gets later ones, an auditor keeps the originals that it has stored.

## Shards: Payload files

A gate uploads a payload file after a majority holds its entry, so no entry waits for a file. The receiver forwards each chunk to its peers. A receipt ends at the last checkpoint whose files a verified majority holds,
apart from lost ones. Merges use that prefix, and defer a site whose withdrawal lies beyond it.

Each replica keeps a site's files in one `payloads-*` directory, and hashes them on each read and in the background. It replaces a bad chunk from a peer. If none has it,
the gate uploads it again with its next entry, or within about an hour.

## Shards: Rosters

A shard authorises each request with the longest roster chain that it has for the log. `/v1/add-roster` puts witnessed rosters on a majority before their entries, whatever the site's quota.
The shard then refuses entries of any other chain. It stores rosters in that way only once all of its replicas support it.

A shard that a site has left keeps getting its rosters. It refuses the site's deliveries and auditors, and serves its copy to the site's current replica keys for a recovery.

A shard refuses a new roster's entry, with the check `roster-size`, if the chains of the log's ended generations exceed 16 MiB. If the chains
that a merge requests together exceed 64 MiB, the merge defers the largest sites.

## Shards: Site quota

A replica refuses a site with 503, and logs a warning, in these cases:

| The site's generations together take | Remedy |
| --- | --- |
| `site_quota_mib`, by default 32 GiB | Raise it on every replica |
| More than eight times the space that would remain free on a majority's disks | Enlarge the disks |
| More than the average site, once the disks are 89% full | The same |
| More than the free space divided by the number of sites, once they are 94% full | The same |

For entries, only the site's entries count, with their small payloads and at least 256 KiB more for each plan. For a payload file, its earlier files count too, and a quarter of the size of `mirrors.log`
must also stay free. A file reserves its space before its first chunk, and a lost one that the replica lacks counts for nothing.

A replica whose disk is smaller than the majority's stops copying a site before it is full, and catches up once it has space.
The sites that have joined a shard therefore leave 2% of its disks to smaller sites and to the model log, which has no quota.

The gate keeps what was refused, and retries. `fleet status` names the reason, and `EgressgateSitesRefused` fires. Refused entries may include a withdrawal, so merges defer their site.
A restarted replica learns of a refusal for free space from the gate's next attempt.

