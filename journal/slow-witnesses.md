# A slow answer must outlive the request that asked for it

An independent tester (a model) delayed correct answers by 7 s. Four checks then failed for ever, each because a retry discarded what the previous try had waited for.

| Fault | Cause | Fix |
| --- | --- | --- |
| A mandatory standard witness stopped every release, unlike in 0.5.0 | It sends no report, so each roster proof discarded the leader's time. The round that restored the time outlasted the request with the totals | A standard witness counts without a report, if no quorum can form without the witnesses that confirm the time. Otherwise the proof itself waits for the round, and then collects fresh reports |
| A merge deferred the site | A witness had 5 s | A live witness has 20 s, while a verdict is inconclusive without it |
| The model log refused every auditor | Its check for a missed revocation had 1 s | A refusal starts one query of up to 60 s, whose answer a retry finds |
| A shard or the model log confirmed no new roster | Its witnesses had 2 s | The same. A late answer lasts a minute, and can only confirm |

In the simulator, the first half of the first fix delivers after one round of 7 s, and the second half alone after two. I first planned only the first half, but a roster of standard witnesses alone would then still have been stuck, as would one whose first quorum of reports has a wrong clock.

Raising each timeout was rejected: a hung witness accepts connections too, and would delay every merge and every first read by the longer time.

On real processes, with 7 s on every request at the balancers, a release took 22 s, a merge 50 s and a proven audit 42 s (one run, on a busy machine).

## What a review found

An independent tester (a model) reproduced five further instances.

| Fault | Fix |
| --- | --- |
| One fast witness beside slow ones made the status `partial`, which started no slow query, so the reader stayed refused | Every undecided status starts one |
| A shard's repeated check had only 1 s. An auditor's key that a slow query had admitted could never be found revoked | That check starts a slow query too, and silence does not undo its revocation |
| A late confirmation of a roster was used without asking again, so for a minute it outranked a denial | The witnesses are always asked, and late answers stand only for the silent ones |
| After a restore of the model log, a shard that needed over 5 s counted as restored too | It has 20 s |
| `site doctor` failed a server that needed over 5 s | Only the connection has 5 s, and a slow reply is a warning |
