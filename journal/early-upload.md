# Totals before the send time

**Problem.** `releaser serve` read its day half an hour early, and then did everything else after the send time: the upload of the totals, the noise, the file and its copies.
At 41,943,040 values that is 2 CPU seconds of the leader, and 17 sites may share eight cores.

**Decision.** The totals go to the gate 60 s before the send time, or a sixth of the retry interval if that is less.

1. `/v1/prepare-release` predicts the charges at the send time, and opens an upload with fresh seeds. It appends nothing, and a replica of 0.6.0 answers 404, which only postpones the upload.
2. When the upload is complete, the leader stores its files on a majority, and frees the payload's memory.
3. The request at the send time is admitted like any other. It uses the files only for the same window, reading and charges, and asks the followers again whether they have them.

| Question | Rejected | Chosen |
| --- | --- | --- |
| When | When reading ends: the vendor sees the roster's proof. 1 s early, as in [a prototype](site-cost.md#totals-before-the-send-time): too short for wide totals | A fixed time |
| Reading ends in the last minute | Upload at the send time. The vendor could then tell three ranges of reading time apart, not two | The next send time |
| A changed register | Refresh after the upload, which would show in the release's time | Refresh before it |
| How the gate is asked | A flag in the release request. A replica that ignored it would commit | An endpoint that cannot commit |
| A failover in between | Upload again at once, at a time that no schedule fixes | Upload at the send time |
| Several days | In turn: [each proof showed an upload's duration](bugs/catch_up_showed_upload_durations.md) | All at once |
| The leader's clock | Trust the proof of the upload. A machine that was suspended since would charge an old period | A valid proof at the send time too, which the last path check supplies |

## Measurements

`benchmarks.wide_forms` on eight cores of a quiet machine, three runs, beside three other sites on the other cores. [The performance page](../docs/performance.md#one-wide-release) has the times on loopback.

| Values | Link to the vendor | From the send time, s | The link's time and three round trips, s |
| --- | --- | --- | --- |
| 41,943,040 | 100 Mbit/s, 80 ms | 4.39, 4.40, 4.41 | 3.61 |
| 41,943,040 | 1 Gbit/s, 20 ms | 0.79, 0.74, 0.88 | 0.40 |
| 1,081,344 | 4 Mbit/s, 250 ms | 3.73, 3.73, 3.72 | 2.92 |

The target of 1.2 times that limit is missed: the ratios are 1.22, 2.0 and 1.28. In two traces, the commit came 10 and 25 ms after the send time, and the cosignatures and the entries took one round trip each.
The whole excess was in the upload to the shard, which cannot start early. It includes the packets' headers and TCP's slow start, which [a later trace](send-time.md) divides.

The `files` simulators prepare half of their chunked releases, and change the totals after a quarter of those. `tests/faults/test_prepared_releases.py` runs the path under the history checker.

## Independent check

An independent tester (a model) ran `releaser serve` on real processes, with 750,005 values in three queries. Between the upload and the send time came pauses, a withdrawal, a new plan, budget or period,
a changed or unsealed day, a manual release, a second releaser, killed and paused processes, full disks and clock steps. Gates and releasers of 0.6.0 took part, alone and in mixed groups.
The released values were the totals plus noise, and no gate's file had a sample of the totals, packed or not. The shard's files were counted in the runs without full disks or 0.6.0, and it had one for each release.
Totals at the limits of each packed size arrived in all three encodings. Two defects were fixed: the catch-up above, and [a step of the clock](bugs/release_after_clock_step.md).

At 41,943,040 values, six abandoned uploads took each replica to about 250 MiB. A follower that then became the leader peaked at 313 MiB.
