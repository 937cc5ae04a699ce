# Open leads

These are suspected bugs that nobody has reproduced, untested areas, and speed work. A lead that states a behaviour has no script or test either. [Known issues](../docs/known-issues.md) lists reproduced bugs. [Others showed no new bug](refuted-leads.md).

| Part | Lead |
| --- | --- |
| `node check-stop` | It does not test links between peers, their clocks or their disks, and a running shard replica notices a deleted file only in its scrub. A witness queries one log for each distinct quorum, and after a lost disk covers only the logs that it has learned again. Groups of five, a peer without its key and a real load balancer were not run |
| Releaser | A releaser of 0.3.0 that has no request at the gate at any time during a pause may send its old totals afterwards, as with gates of 0.3.0 |
| Keys | The hint to copy a key also appears if `key_file` wrongly names another role's key |
| Audits | `replica_notes` may be stale after a downgrade |
| Witnesses | A proxy that holds token exchanges without a reply may block a catch-up |
| Raft | The repair of a damaged entry is untried with five replicas, and after EIO |
| Object stores | Writes to Google Cloud Storage, and the expiry of Google and Azure tokens, are untried. So are Azure's hierarchical namespace, and unusual characters in its names |
| Disks | The send journal's `ftruncate` past an unreadable page has run only with injected errors, not on a real file system with a bad page |
| Memory | A Parquet column with a long text in its dictionary, and later pages in a delta encoding, may make the other columns exceed the limit |
| Audits | One audit took 13.2 s under many faults |
| Object stores | On MinIO, an empty `hdi_isfolder` object with the day directory's own name is refused |
| Keys | A repeated `rotate-key` beside `gate recover` once exited with 2 without advice |
| Witnesses | `ConnectionCheck.require_witness_connections` may wait for a stopped follower if the leader cannot reach the new witnesses |

Beyond [what the manual lists as never run](../docs/deployment.md#what-was-validated), nobody has run `OutcomeWriter` on real NFS. The leads on overload and timing [have been tried](overload-leads.md).

## Left open by the work on 0.7.0

Independent testers (models) saw these once, or read them in the code. None has a test.

| Part | Lead |
| --- | --- |
| Load check | One run with worker faults had 41 violations. The 30 that were read were stalls of 5 to 11 s in one burst. A run with one driver process for each site and other faults had none. Three more runs had none: the longest wait was 2.9 s with one driver and proxy process for all sites, and 1.2 and 1.6 s with one for each. So that process is the probable cause |
| Load check | [A stall of 9.7 s](fault-matrix.md#the-stall-and-the-unfinished-merges) was between a gate and its clients, whose process was probably short of CPU time. A burst that has no unused key repeats a batch of up to 40. A merge reads only four narrow files at once from a shard, and an expired one keeps none. An operator's warning that "the model log has not listed" something has no cause after a timeout |
| Starvation | A shard at [a fiftieth of its speed](starved-shard.md#what-remains) collapses. On one shared core, a `releaser serve` whose days were all held back once stopped logging, and ignored SIGTERM for 60 s. 36 further such processes and 11,000 readings of those days did not repeat it. [A possible cause](bugs/clock_step_blocks_scheduler.md) is fixed. By its code, it also waits at exit for a thread that a hung mount blocks |
| Uploads | While forwarding is slow, gates repeat about 9% of their bytes. Each small release during an upload makes the gate probe that upload's files again. Beside other traffic, two of seven uploads took three times the median. After a route's round trip has grown, an open connection is [up to four times as slow](upload-pacing.md#an-independent-test) as plain TCP. BBR's outdated least round trip probably explains both. No night has confirmed [the spread of the gates over the replicas](bugs/fleet_converges_on_fastest_host.md). One merge took 20 s while a shard replica refused its peers' connections |
| Proxies | An nginx with `proxy_request_buffering off` that does not clear the `Connection` header gets a new connection for each range: 32 MiB at 250 ms take 14 to 17 s, not 5.5. The cause was not traced. Behind a limit of 1 MiB for replies, a pull of 48 MB takes 13 to 25 s, not 2 |
| Upgrade order | A gate of 0.7.0 needs 13 to 28 s for 5 MB if its shard has one replica of 0.6.0 and a paused one, and minutes if all are of 0.6.0. Those refuse its long ranges. A gate of 0.6.0 needs 1 s |
| Workers | A replacement cannot start while the TLS files are invalid, or after an upgrade in place. |
| Gate | OpenDP's variable time is now part of the latency that the vendor sees. A follower that became leader after six abandoned wide uploads peaked at 313 MiB, and at 434 MiB with five concurrent days. With `send_time = 00:00:00` at a period's start, a release was charged to the period before |
| Payload store | A hedge that loses stays in the store, uncharged: almost six more copies at 5 s of latency. A search may adopt an object that its worker then deletes as refused. A mistyped option of `payload_uri` is reported only at its first use. A slow store can time out a merge without being named. Google's writes ran only against the mock of S3 |
| Ingest nodes | No simulator runs them. nginx resolves their names only at a start or a reload. The Kubernetes files have not run on Kubernetes |
| Exclusion | If an excluded member returns with an empty disk as another dies, a shard accepts `node exclude`, while a gate and the model log refuse it. A rebooted gate replica still copies delivered files before it counts |
| Fleet status | `--since-merge` takes 29 s for 200 windows of 340 sites. It omits the window before the merge's day, which may have arrived after the merge |
| Upgrade check | `mixed-faults` failed once, because an idle probe found each paused replica before a delivery did, so that no delivery was hedged |
| Recovery | No guard was seen against `gate recover` of 0.6.0 starting a successor in format 3 for a log in format 4 |
| Accumulator | GCS, Azure, NFS and `gate recover` are untried |
| A site | The API takes [nearly three times its CPU limit, and more without AVX-512](site-cpu.md#what-stands-in-the-way), and `releaser serve` [1.25 to 2.9 times its link's](send-time.md#what-stands-in-the-way) |
| Models | A publication that adds a definition [holds two states](full-size-merge.md#memory). `model recover` copies one file at a time, at 20 to 30 MB/s. Narrow payload files are read from the replicas, and not through ingest nodes |
| Adapter night | When all 340 sites read their files from one replica at once, [its state process was once saturated for 80 s](where-the-time-goes.md#a-burst-of-reads-saturates-a-replica), and the replicas kept 2.4 GiB more memory. The cause is open |
| LLM night | [Its fourth round](llm-night.md#round-4) missed these: a reset site sends up to 1.34 copies against 1.25, the API's p99 slowdown is 2.6 while 17 sites share eight cores, and only the third night of 3,400 sites is within twice its roofline. The ingest workers' memory had not levelled off after four nights. A balancer whose own ingest node is stopped sends a share of its uploads to the replicas, although other nodes answer |
| Old programs | `/v1/mirrored-logs` has no caller but tests |
| Revocations | `roster revoke-certificate` takes 1 s longer than in 0.5.0. That is its wait for the lifetime of a replica's last roster check, without which a cut-off replica could still admit the certificate |

## What payload files still lack

- The [independent check](payload-files-check.md) used one site on loopback, and left three observations without a test.
- [Congested links](raft-failure-detection.md#a-files-transfer-displaced-the-heartbeats) were measured with three replicas only. Of five, three followers that get no byte at all can still elect a leader.
- A gate hashes its files at 100 kB/s, so it finds a flipped bit in an unread file only after about three hours for each GB.
- The list of unread withdrawal ranges is a single reply, which grows until the next merge.
  If every copy of a version's usage file is lost, a site's first audit probably cannot pass that version.
- 128 MiB took 11 s on loopback, and were not timed again since shard replicas forward chunks. `download_payload` hashes on its client's event loop.
- Totals of up to 128 KiB can still go to every replica on a slow link.
- [An upload](uplink.md) takes 11 round trips on a fast link, against 7 for plain TCP, and twice as long on a saturated link without BBR, which `site doctor` does not report. A saturated releaser's roster proof still expires before its use.

## Payload files on shards

- A burst of adapters [behind nginx](bulk-path-check.md) was not measured.
- A shard's full disk was tried only in the simulator.
- A merge of files was not timed beside one of inline payloads on a quiet machine. It also downloads the files of sites that `--max-input-bytes` then defers.
- The independent checker does not verify a bundle's seal.

## What adapters still lack

- Reading misses [half of NumPy's CPU time](wide-vectors.md#what-misses-the-target) for uncompressed Arrow and values that compress well. A part of one or two rows costs about 4 ms. Scattered units in one fully compressed Arrow batch take quadratic time. Hashing inside the clipping loop needs x86's SHA extensions, and no processor without them was tested. No figure is from a quiet machine, or from more than four cores.
  Scattered units in one large compressed text file, main-table part, or Arrow batch that Zstandard or LZ4 compresses throughout are still quadratic.
- `plan simulate` takes one `--units` for daily and weekly releases alike.
- [A table in the Python API](arrow-data.md) is copied with its unused columns.
- Untried: a part near 5,000 MiB in an object store, and the example's download from GitHub itself. A local server stands in for it.

## What remains of inputs, reports and recovery

- The refusal to recover a format-2 successor with uncharged branches has no test.
- `Owner.recover_gate` refuses a recovery that needs a new key; only the command writes one. Empty generations ran only in the simulator.
- `gate recover` does not list an offline key among the owner's, and a gate of 0.4.0 should reject that list, which is sent if `key_directory` has a further key.
- Supersessions are untried with standard witnesses, payload files and a rolling upgrade.
- The [roster's proof](roster-proof.md) adds a round trip to `release` and `submit_totals`, so they are slower than in 0.4.0. A run inside a witness outage commits nothing, and an upgraded releaser needs an upgraded gate. The vendor's operator has no such proof of the model log's replicas.
- At `f8111ef9`, the small night of 40 sites had a p99 of 0.224 s (0.219 to 0.248), against 0.204 s (0.197 to 0.216) with 0.4.0. [The roster proof causes that](site-cost.md#the-small-night-is-still-slower-than-in-040).
- The spend of abandoned branches and the single-pass hashing of objects have had no independent tester. The parameters of `test_stop.py` omit log format 1.
- The faster refill and merge, the spread of pulls, proofs from a usage page, disk shares, and lost moves have had no independent tester on real processes.
- Deduplication in an object store can take a second pass at the default memory limit, and was not timed there. Large Parquet objects are downloaded again for their digest.
- A successor log does not check the shard's version, and `policy activate-format` skips a replica that is down. Releases then stay `logged` until every shard replica is upgraded, and an audit probably waits its whole timeout for a statement of erasure.
- Discarding a stale tail replays its generation on the event loop.
- Replies still carry the whole roster chain: after 1,100 revocations, an audit took 14 s.
- The loss of service proposals is not detected if the model log and the first shard lose them together.
- In about one `admin` seed in four, a log may have forked, and [its oracle checks less](admin-simulation.md).
- A release over a slow link from the releaser to the gate [sends 4.3 copies](release-check-0.6.0.md) of 128 KiB of totals.
- During faults, the simulators judge a merge's deferral only if its reason is a missing file.
- Sites on 0.5.0 could sign a proposal's acceptance, so that `fleet proposals` says `unknown` less often.
- [Targeted plan proposals](plan-rollout.md) are in no random simulation, and untested across the move of a site and in a large fleet.
- The mixed load generator needs `--resume`, `roster_base` and `stop` entries, and was not run.

## The vendor's credentials, erasure and offboarding

- Nobody has run `vendor add-shard`, `add-witness-group`, `replace-witness` or a plain `renew-certificates`, which work offline, from a backup that precedes a new authority.
- `node backup` replays the whole log, at about 35 MiB/s for small payloads. SIGKILL leaves its `.egressgate-*.tmp`.
- Not tested: a new authority after the newest one's key is lost, a successor log after a new authority, and the cost to a large merge of the shard's extra majority read.
- The first shard's key cannot be replaced. Nobody has followed the rows of "A key leaked" for the vendor's nodes as whole procedures.
- The evidence for usage records, the heartbeats during a transfer, and the audit without gates have had no independent tester. A version's exclusions are not checked at submission.
- `vendor remove-site` is untried with an offline owner key and with many removed sites.
- A releaser learns of its site's removal only in format 3, and `releaser serve` a night late, which no test covers. An audit without gates needs its earlier state directory.
- The history checker does not accept payloads that the vendor expired.
- Each erasure rewrites the whole of `mirrors.log`. At 693 MiB on a quiet machine, one small night of six was 27% slower, against a limit of 20%; a year of 340 sites is 2.3 GiB.
- A [refill](shard-refill.md) of small payloads takes four times a plain copy, against a target of three. Only its own tests and its benchmark have logs that are long enough for a transfer. A merge probably waits 5 s for a stopped shard that has no site.
- Erasure beside a shard replica of 0.4.0 was run once, and has no test.

## The adapter night

- [At 340 sites](adapter-night.md), the shard's single core limits the night, so try `--shards 4` first. `releaser serve` is the furthest from its target. It uploads its totals to the gate only after the send time, which is perhaps a quarter of the fleet's CPU time until the commit.
- On separate machines, three of seven nights without faults ended within 0.2 s on most machines, two of them about 3 s late. That suggests a stall or a shared timer at the shard. It is untraced.
- The baseline, several shards, other seeds, widths and formats, closed connections, a host without BBR, and the command never ran with 340 sites. A command's own CPU time and memory are not measured.
- With 340 sites the uplinks carried 1.05 to 1.07 times the payloads' bytes, including packet headers, entries and audits. The payloads' own share was not separated.
- A site makes nine or more TLS handshakes with itself each night, of about 5 CPU ms each. A saturated releaser still hedges a release before its commit.
- The [native sampler](native-sampler.md#independent-check) has run only on x86-64. A leader still takes [about four times](site-cost.md) its sampling, hashing and TLS, and the command's imports take 0.4 CPU seconds.
- With 3,400 sites, [a shard replica](shard-cost.md) takes 39 MB/s for each core against a target of 250, and 619 MiB against 300; a small release beside the burst has a p99 of 1.1 s against 0.25. Whether one throttled site can fill the admission's 16 MiB is untried.

## Merges, pulls and long model logs

- The adapter week's merge and `model verify` ran once on eight quiet cores, at about nine times their roofline, and never with int64 at that size.
- [A fleet's pull](fleet-pull.md) of 340 sites exceeded 1.5 times its roofline in one run of three, at 1.58.
- Repeating a label gives the right answer, but waits 20 s for a shard that is down.
- A first audit still rebuilds the usage tree of each version that 0.4.0 wrote, at about 0.15 CPU seconds for 3,400 sites.

## What the release check left open

- No independent tester or review: `--accept-branch` (simulator only), and the finished payload writes.
- `outcomes import`: the container image was not built with the new lock, and pyiceberg has no wheel for Python 3.15. It calls two private functions of pyiceberg. Untested: ORC files, partition transforms, catalogs other than SQL, and the memory of wide vectors. Table URLs ignore federated Google credentials.
- A shard's event loop spends 34% in TLS, 10% verifying requests and 7.5% in `SegmentReader.find_file`, which reads the log record again for each chunk.

## Beside the fixes of 0.6.0

| Part | Lead |
| --- | --- |
| Rosters | [What the confirmation of links leaves open](witnessed-links.md) |
| Standard witnesses | Audits may not warn of [one on an abandoned branch](bugs/standard_witness_stays_on_abandoned_branch.md) |
| Commands | An offline `node move --disk-destroyed` omits `replica-serials.json` from its steps |
| Merges | `model verify` cannot prove that an update's deferral excused its age |
| Stores | A large file on a network mount relies on the page cache to give its hasher and its reader the same bytes. |
| Imports | Two Azure accounts that only the environment names may count as one source, as may [two catalogs](bugs/import_origin_omits_catalog_address.md) that only their credentials, driver's variables or working directory select. On a local disk, an unsealed import that pauses between its check and its rename may replace another source's file. A reload behind a foreign table is not detected |
| Backups | A roster change that exits with 75 and is never resumed leaves no `roster-entries.json` |
| Upgrades | No check changes a log's format or covers the shards' new routes, `algorithm = 4`, a pending move, the byte cap or the producers' declarations |
| Audits | Beyond a round trip of about 450 ms, one audit may warn `journal-unavailable` |
| Upgrades | A certificate that was renewed after the last write of a replica of 0.5.0 may leave it unverified at the upgrade |
| Raft | Five replicas with BBR, whose links dropped at once to 2 Mbit/s with a queue of 1.2 s, had one election: in 1 of 1 runs on 0.5.0, and 1 of 2 on 0.6.0. The disk probe writes zeros, which a compressing file system makes fast |
| Timeouts | A resumed roster that is already logged may get the short witness timeouts. `model recover` never doubles a former shard's timeout. A last attempt with almost no time left may replace the server's reason |
| Restores | After an abandoned move to a retired shard, every `gate recover` may need `--skip-former-shard` |
| Space | The model log counts files that its followers already hold. Logs without a slot bypass the quota |
| Releaser | A catch-up's reduced memory limit may hold a valid day back for one attempt, and an old day that cannot be sent may delay newer ones. A `char(n)` window column may lose PostgreSQL's partition pruning |

## Unreproduced leads of independent testers (models)

| Part | Lead |
| --- | --- |
| Restores | A gate that was restored to a cancelled, unwitnessed move while its witnesses were lost started a needless successor, which the two surviving witnesses could not follow. Seen once |
| Audits | A new auditor showed a delivered and erased file as `unconfirmed`, without a warning about a journal. Seen once |
| Audits | `_follows_owner_rotation` compares a replica's clock with the agreed time |
| Keys | Leadership may alternate if the holder of the oldest key lacks the log key |
| Keys | The vendor's directory may be outdated if the owner's key rotates before the nodes have a new authority |
| Merges | A removed site on a retired shard may make each merge wait 20 s |
| Removals | Untried: a dropped site on a shard that `operator.toml` lacks |
| Sealing | A delayed `._SUCCESS.pending` may seal a reopened day again |
| Witnesses | Untried: a peer's fast clock during a witness's `--retired` move |
| Releaser | One of 20 runs of a release across a refill ended with a JSON decode error |
| Final load | A replica that repeated an upload sent a chunk 1.7 s after its retention ended. One audit showed `no-receipt` for sends made as it began, and one `delivered_at` moved by 1 s. [Each was seen once](release-check-0.6.0.md#the-final-load-check) |
| Shards | A superseded shard that never restarted may serve a revoked key again while the witnesses hang |
