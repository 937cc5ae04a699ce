# Proven, incomplete or violated

**Problem.** The first auditor chose its exit code from what it could show, and not from what it knew. With one stale replica up and the
shard emptied, it listed 40 of 120 delivered releases and exited with 0. Stopping the witnesses too improved the exit code. With the
model log down it called merged releases "not merged", and its bundle verified without a warning. In the other direction, simulator
seed 121400 made it accuse an honest gate whose witnesses' replies were lost.

## When is a gap an accusation?

| Option | Why not |
| --- | --- |
| After 10 s with a quorum, or 300 s without (the first rule) | Seed 121400: a partition of 6.7 s and one request timeout of 5 s. |
| A longer timeout, or faster retries in the gate | Any timeout loses to a longer partition. The scripted schedule keeps the replies lost for 10 minutes. |
| Only if the mirror has entries that a gate with a quorum does not serve | A restored gate does that until its rollback check reaches the witnesses. The gate's head is not signed as current, so nobody else could check the claim. |

**Choice.** Never. A violation needs signed data that fails a check. A gap is `incomplete`, and an alert watches how long it lasts. That
removed two timers and the second read of the witnesses. The cost: a gate that does hide entries yields exit code 75, not 1.

The first rule counted only sizes that a witness quorum might have cosigned, because only those justify an accusation. Without one, a single
witness suffices: its checkpoint has the signatures of the log key and a replica majority, so the entries were committed and charged.

## What the state directory keeps

A bare number would do for the verdict, but a thief of revoked keys could then leave every audit incomplete for ever. The signed checkpoint
is stored instead, and compared with the copy again by each audit. It is dropped once the copy revokes its keys, and becomes fork evidence if
the log grows past it with another root. Its roster chain is stored with it: after a key rotation that only the witnesses had shown, the
checkpoint would otherwise look forged and be dropped.

These are new rows of an existing table, each with its own format number. Raising the database's version would have locked a 0.1.0 auditor
out of a shared directory, for rows that it can ignore.

## Bundles

A verifier cannot recompute that a source was down, so format 2 has a sealed record with the audit's findings. They are added to the
verifier's own, and so can only worsen its verdict. Treating every format 1 bundle as incomplete would have failed the evidence that
customers have archived. It passes with a warning, and with the use of unmerged releases unknown, unless it has no model log at all.

## Supplied weights

An auditor could download each init and check for zeros. That needs a model parser in the auditor, and does not work offline. Every init
and published version is instead said to derive, possibly, from all that was delivered before it. The usual init precedes all releases,
so the statement is then empty.

## Simulator

Seed 121400 passes with the new auditor on otherwise unchanged code. `restore` seed 104013 failed only because a witness logged a real
conflict: a restored site signed again a size that no quorum had cosigned. The test was wrong. It now accepts that one message after a
restore, and also requires that no two trees of one size were witnessed. Both schedules are scripted, because seeds shift with the code.

**A wrong guess:** that random schedules would catch an auditor that calls every lag proven. None of 20 seeds did, and none of 10 once half
of the audits started without a stored copy. The mirror nearly always makes up for a stale replica. A scripted schedule catches it.

## No finding is not a proof

The verdict was `proven` whenever no source had reported a problem. A watch that started before its gate's first checkpoint had no roster,
so its first comparison asked no outside party and found nothing. The next poll read the site log, which cleared the only finding.

Keeping that one finding longer would have fixed that one order of events. Instead, `Assessment.require_coverage` refuses `proven` unless
both logs are confirmed current, for audits, watches and bundles alike. A test takes a report at every request of a comparison, under random
outages. Doing so showed a second case: a new model version was listed under the previous `proven` before its usage record was checked.
