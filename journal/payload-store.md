# A shard's payload files in an object store

**Problem.** A night of 340 adapters of 42 MB is 14 GB. Three disks that each sync every byte, and replicas that forward two copies, cannot take that at 10 Gbit/s.
[ingest-files](ingest-files.md) left an interface for a second store. This entry covers its implementation, `shard/object_*.py`.

## The objects

Ranges of one file arrive at any worker, in any order, and with other boundaries after a retry. These options were compared by reasoning, not by timing.

| Option | Result |
| --- | --- |
| A multipart upload for each file | S3 needs parts of 5 MiB, which a slow link or a proxy of 1 MiB never sends. The receipt would wait for one more request |
| One object for each chunk | 320 puts for each file, and 16 gets for each stripe of 2 MiB |
| One object for each range, named by its boundaries | A paused worker that deletes its refused object could delete a later, accepted one |
| **The same, with a random nonce** | A worker can delete only what it wrote. A read takes one get for each range that it touches |

A range that repeats chunks is accepted until the file's objects have twice its size. Without that bound, ranges that each add one chunk would store 64 times the quota.
The first rule refused any range that was mostly repeated. It was dropped, because another replica may count the same object after a hedged call, and honest retries met that rule.

## The fact on a majority

| Option | Result |
| --- | --- |
| A record in `mirrors.log` | It shares a sync with other records, but needs heads, exchanges, compaction and a retraction, beside the quorum of files that already exists |
| None: each replica lists the store | Every start and every receipt would depend on the store, and an unaccepted object would count |
| **A manifest in the place of the file** | `has_file` is true for it, so receipts, refills, `check-stop` and exclusion are unchanged. It costs two syncs for each file |

The replicas merge their lists of parts at each accepted range, so whichever takes the last range knows all others. Incomplete lists stay in memory.
A part's version is odd once it is found lost. A plain deletion would not do: the peers would copy the manifest back.

Bytes from peers and from the model log still go to the disk, and one loop moves whatever is there. So the move of a running vendor is no special case, and the store never gets a refused merge's files.

## Absence proves nothing

A mistyped prefix answers 404 for every object, after which gates would log their old payloads as lost. So each replica writes a marker object, and believes a 404 only while that marker exists.
A worker looks for it before its first write, and a replica takes a peer's parts only if it finds that peer's marker. That needs no conditional write, and no comparison of URLs.

A restored shard lists a missing file's prefix, and verifies what it finds. An erasure judges objects by the windows in their keys, so it also removes those that the shard has forgotten.
It runs beside the removal from the disk, because a replica serves a site only after that one, and entries must not wait for the store.

An error of the store is reduced to its status and code. Redaction was not enough, because S3 can quote a key ID or a session token that came from the environment.

## CPU time

`python -m benchmarks.vendor_load night --rank 310 --sites 24 --payload-uri URI` sends files of 42 MB, in about 21 requests each, to a local MinIO over HTTP.
On a machine with a load average near 20, a site cost the workers 209 to 230 ms in three rounds, and the three state processes 58 to 62 ms. **That is 182 to 201 MB for each CPU second of a worker, and misses the target of 250.**

| Share of the workers' CPU time, by `perf` | % |
| --- | --- |
| AES and two passes of SHA-256, for the request's signature and for the chunks | 38 |
| The kernel, libc and the interpreter in the worker's own thread | 45 |
| The threads of obstore, with their kernel time | 13 |

The put is unsigned, and its threads spent under 1% in libc, so it adds no hash and probably no copy. The rest is the reception, which is the same as with disks.
A [signature over the chunk digests](chunk-signature.md) has since saved one pass of SHA-256. The state processes' profile is flat.

## Hedges

A silent machine of the store closes no connection, so a read or a put gets another attempt after four times the median latency, and at least 0.5 s.
The first version repeated a put's key. That was a wrong guess: in distributed MinIO the key selects the erasure set, and every put to a set with a silent machine hung for 26 s or more. Each attempt now has its own nonce.
It also allowed four hedges in flight, which hedges that hang themselves would have used up. Hedges now spend credit, which those that win earn back, so an overloaded store gets about one more request a second from each worker.

## A refill waits for the store

An emptied replica takes its peers' manifests only after it has found their markers, so its refill cannot end while the store is down. It serves entries meanwhile.
We keep that. With manifests on trust, a replica with a mistyped `payload_uri` would count towards receipts for objects that it cannot read or erase. No receipt can be given during the outage anyway.

## What the simulator found

`shard-store` adds a store that is down, full or slow, applies requests after they have failed, and loses or damages objects. In half of its seeds the replicas start on their disks.

- A copy from a peer could create a partial file just after the manifest was written, and nothing deleted it.
- A client that always repeats a whole file never finishes once the bound above is reached. Gates send the chunks that a reply lists, so the simulator's client now does too.

## An independent night under faults

A tester (a model) who wrote none of the store ran `tests/faults/test_store_history.py` at `a2df6521` with five sites, 24 rounds and seed 7. Two of a day's 40 queries had 300,000 values, and 18 had 2,100. It ran on one machine, at a load average of about 45.
In each round, a gate's leader, a shard replica, an ingest node, workers and MinIO could each be killed, paused or slowed. A twentieth of the upload requests were reset. Six erasures were tried during faults, and all three replicas were restored from a backup once.

| Balancer | Releases | Recorded requests | Audits | Merges | Confirmed erasures | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| nginx | 1,098 | 6,723 | 600 | 7 | 4 | 0 |
| HAProxy | 885 | 6,192 | 484 | 7 | 4 | 0 |

The history checker skipped no check. Every version whose inputs remained was recomputed, the bucket held exactly the retained files, and no log held a credential or an exact total. The run checks no time or count of copies, and is far below the LLM night's size.

## Not done

- A worker holds 16 MiB of unanswered uploads. With a store that takes 200 ms for a put, that would limit it to about 100 MB/s. No such store was measured.
- fake-gcs-server has no XML upload, so only the S3 mock, whose request is the same, takes the Google client's writes. Its reads, listings and deletions run on the emulator.
- A search can adopt an object just before its worker deletes it as refused. A receipt then lacks chunks until a read or the scrub finds that. It needs a site that is past its quota or has sent a file twice, and was not seen.
- Hedges that lose stay in the store. With 5 s for every request, one file of 4 MiB left almost six further copies.
- The scrub reads 4 MB/s, so the merge usually finds a lost object first.
