# A release takes two round trips to the vendor

**Problem.** With the vendor 80 ms away, the floor is two round trips: the witnesses, then the shard. On separate machines `releaser serve` took
331 ms from its send time, because the 22 kB delivery exceeds TCP's initial window of 14 kB. With connections that were closed during the day it
took 694 ms, because the witnesses and the shard were reconnected in turn.

## Results

`python -m benchmarks.site_night local --round-trip-ms 80 --epsilon 8`, on one busy 32-core machine. A proxy simulates the delay, TCP's handshake and
its initial window, so these figures count round trips, and include no delay inside the site. Each cell is the median and the worst of three nights,
in milliseconds. The versions ran one after another, not alternately.

| `releaser serve` | Connections open | Closed | Forgotten by a firewall |
| --- | --- | --- | --- |
| 0.2.0 | 276 (286) | 622 (636) | 6,315 (6,338) |
| Now | 203 (209) | 204 (205) | 200 (214) |
| Now, without deflate | | 281 (282) | |
| Now, without path checks | | 399 (405) | |

| The API, from its totals | Connections open | Closed | Forgotten by a firewall |
| --- | --- | --- | --- |
| 0.2.0's gate | 273 (282) | 616 (621) | 6,331 (6,337) |
| Now | 206 (218) | 399 (413) | 1,139 (1,169) |
| Now, without the early connection to the shard | | 555 (563) | |

In a run that alternated all three states, the API's closed nights took 373, 548 and 618 ms. We did not trace that. A likely cause is that attempts
move to a follower's path, while the early connection is only the leader's own.

## Deflate

| Question | Options | Choice |
| --- | --- | --- |
| What the signature covers | The plain body, which needs one signature; the deflated body and its header | The deflated body. Otherwise the shard would inflate for anyone, just to check a signature |
| How to authorise, when the rosters are inside the body | Inflate a bounded prefix; require a known signer | A signer whose last request was authorised. A restarted shard answers 415, which costs a round trip unless a path check came first |
| A proxy that passes the offer on, but not the body | A setting; remember each refusal for a time; send plain bodies until a delivery succeeds | The last, which needs no timer. Merely forgetting the offer would loop: the next read of the head renews it |
| The size reveals the values' magnitude | Pad; store payloads uncompressed inside the stream; accept it | Accept it. The reference plan's 712 values deflate to 3.7 kB at a magnitude of 2^30, and 5.1 kB at 2^46. That is post-processing of a charged release, and new only to an observer of the encrypted traffic. Python's zlib cannot change level within a stream, so hiding it needs our own encoder |

Many streams inflate to one body, so the encoding could carry data. The history checker requires exactly zlib's default output. An audit
cannot, because its zlib may differ from the gate's, and checks only that the body did not grow.

## Path checks

| Question | Options | Choice |
| --- | --- | --- |
| What a check sends | Only a handshake; an ordinary recheck | A recheck. Auditors of 0.2.0 accept it, and it also finds a failed replica or path, confirms the time, and learns the shard's offer |
| When | Once, early; once, late; both | 10 s and 1.5 s before. The first has time for slow lookups, and the second covers short idle timeouts. The cost is two rechecks for each site and night. After a slow first check the second is omitted, so that it does not queue in front of the fleet's releases |
| For the API | Read the mirror's head when the totals arrive; only connect | Only connect, which costs nothing if a connection is open. It follows the commit, so a refused request stays invisible |

Two guesses were wrong. A second check at 2 s collected vouchers that expired exactly at the send time, and the release had to ask for new ones.
And with forgotten connections a night still took 890 ms after both checks had succeeded: the first attempt, on its dead connection, kept the
witness's lock, and each later round waited for it until it was overdue. A repeat now discards those locks.
