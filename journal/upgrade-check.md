# Upgrades, checked with the released program

The suite's compatibility tests use stored files and mocks. A mock shows what its author believed about 0.1.0, so this check runs 0.1.0
itself (commit 2fd0444) beside the new code. Its author wrote none of that code, and followed only the changelog.

## Method

`python -m tests.upgrade CHECK RELEASED_PYTHON DIRECTORY` creates a local cluster with 0.1.0. Either version's `cluster start NODE` then
runs a node on the same directory. It is not part of `make test`, because it needs a second installation.

| Check | What it does |
| --- | --- |
| `vendor-first`, `sites-first` | Stores releases, versions, withdrawals, key rotations, auditor state and bundles, then upgrades node by node. One site is upgraded, one stays, and one keeps an old replica. Each version leads the mixed gate and the mixed model log. A release loop, `releaser serve` and `audit --watch`, all of 0.1.0, run against each site throughout. At the end every acknowledged release must be in the audit at its index, and every version must recompute |
| `mixed-faults` | Adds a stored successor log, releases of withdrawn windows, reboots, a downgrade of one replica, paused shard replicas and witnesses, emptied gates, shards and witnesses, an unsigned stop, and joins across versions. It requires that a delivery was hedged and a journal record shared before 0.1.0 audits them |
| `interface` | Runs 68 command lines and the Python examples of the released docs with each version, on a cluster of that version. It compares exit codes, JSON fields and types, CSV columns, options, signatures, configuration keys, node metrics and the cluster's layout |

The released README's commands, `examples/agent.py` with `releaser serve`, `audit --watch` and the two `curl` examples were run once,
separately. So was an upgrade, in both orders, of a site with five replicas and its own witness. The systemd, Docker and Kubernetes
examples and a proxy were not run across versions.

## Results

No stored data was lost, no verifier rejected the other version's history, and no acknowledged release was missing. Each order delivered
about 380 releases through the loop while nodes restarted, and the slowest took 1.0 s. The loop's only other status was `refused`,
which the check's own pauses cause. No JSON field, exit code, CSV column, signature, configuration key or path of the released docs
changed on these inputs. `EXPECTED_DIFFERENCES` in `tests/upgrade/interface.py` lists what did: one option's default, and some metrics.

## Findings

| Finding | Outcome |
| --- | --- |
| An auditor of 0.1.0 ignores `max_send_count`, so behind new gates it counts a shared journal record as one request. One gate's 376 records covered up to 463 requests. The total is stored, so an upgrade does not correct it. Every body is still checked | New step: auditors go before gate replicas. Repeating each record for old auditors was rejected: a gate cannot tell their requests from a new auditor's |
| The released `OutcomeWriter` example is refused by `release` if the plan reads a key that its one row lacks | Intended, because a renamed key looks the same. The step was addressed to whoever runs `release`; it is now the agent's too |
| `--max-input-bytes` lost its default, and the merge gained a temporary file, without a changelog item | Added |
| A stop that the owner's command line of 0.1.0 ends stays in the archive, so a later `gate recover` repeats it | It fails closed and is reported. New step: upgrade every copy of that command line |
| An operator of 0.1.0 defers a site that has set a lifetime cap, and merges the others | The step now says so |
| `policy activate-format` exits with 2 for an old gate replica; the manual named only the 3 for an old shard | The manual names both |

The first runs' other failures were the check's own: a duplicated TOML key, and `deferred_sites` compared with a list.

## Replaced tests

| Test | Compared with 0.1.0 | Change |
| --- | --- | --- |
| `test_quorum_requests.py` | Weaker twice. With all four witnesses asked, a quorum could form before the lying or skewed one was judged. The case of continuous releases was gone | The faulty witness now replies first, and that case is back |
| `test_noise.py` | Weaker for sigma 3 and 40: all values below about -2 sigma shared a bin, and at 40 a bin held five values | The test of single values is back, through `add_noise` and for both samplers, and the bins reach both tails |
| `P1-not-noised` | Stricter about sigma, totals and reuse, but it ignored bytes after the last total, and no mutation made it fail | It compares lengths, and the mutation `noise-not-added` must trigger it |
| The old replica in `test_stop.py` | Faithful: its handler is the one that 0.1.0 installs, with unchanged code | None |
| The shard refill test | The same assertions, with real noise in place of none | None |

## The upgrade from 0.2.0

The same checks then ran against 0.2.0 (commit 2b78131), again by someone who wrote none of the product's code. The changelog now sets no
order, so both versions of the operator merge after each shard replica's restart, and under each version's model-log leader. The expected
refusals of 0.1.0, such as for a lifetime cap, became expected successes. These are new:

- Each version computes the same exact totals from each version's `OutcomeWriter` parts as from JSON Lines.
- Both versions recompute every model version, and sites of 0.2.0 keep auditing while a proposal for them is pending.
- `vendor enrol` of 0.3.0 meets a released, a mixed and an upgraded model log.
- `mixed-gates` runs four gates: one or two upgraded replicas, under a leader of either version. The leader is killed, paused, emptied, cut off
  from the vendor, and cut off from the releaser. A releaser of each version runs during each fault, and the history checker judges the record.

| Check | Commands | Result |
| --- | --- | --- |
| `vendor-first` | 174 | Passed. The loops delivered 611 releases, the slowest in 0.5 s |
| `sites-first` | 173 | Passed. The loops delivered 612 releases, the slowest in 0.7 s |
| `mixed-faults` | 122 | Passed |
| `interface` | 158 | One difference, which the changelog has: `fleet status` no longer calls a window `missing` if the site's log began after it |
| `mixed-gates` | 124 | 31 of 40 releases were delivered during the fault, and 9 only after it. No violation |

**A mixed gate waited out some broken paths.** The first run of `mixed-gates` failed five cases that the changelog did not clearly exclude.

| Leader | Followers | The leader's path to the vendor is cut | The leader refuses the releaser's connections |
| --- | --- | --- | --- |
| 0.3.0 | One of each version | Delivered | Delivered for a releaser of 0.3.0 |
| 0.3.0 | Both 0.2.0 | **Waits** | **Waits** |
| 0.2.0 | One or two of 0.3.0 | Delivered, after 1 to 11 s | **Waits** |

The wait for the vendor's path was a regression: a leader of 0.2.0 hands over, while one of 0.3.0 expects a follower to relay. Keeping the
handover only for the minutes of an upgrade was first rejected, and the check was relaxed. That was wrong: a site may stay mixed for weeks, and a
releaser of 0.2.0 lost its way around a silent path even beside a fully upgraded gate.

**The fix** is `signedlog/transfer_fallback.py`, which uses two calls of 0.2.0. A leader that is stalled for 1.5 s asks its followers whether they reach
the vendor, which only those of 0.2.0 answer. A follower that has redirected a client for 1.5 s reports it, and a leader without a request of that client
transfers. Two shorter designs were not built. An upgraded replica that never leads a mixed gate fails if it alone has the path, and a transfer
without a probe never lets a slow upload finish.

`mixed-gates` requires a delivery during each fault again, and has a silent client path too. All 47 releases pass, in these times of one run:

| Leader | Vendor's path cut, s | Client's path refused or silent, s |
| --- | --- | --- |
| 0.3.0, with an upgraded follower | 0.8 to 1.0 | 1.0 to 2.5 |
| 0.3.0, with none | 1.9 to 2.5 | 3.0 to 4.2 |
| 0.2.0, with a follower of 0.2.0 | 1.6 | 2.1 to 2.6 |
| 0.2.0, with none | 5.3 to 11.1 | 2.3 to 2.6 |

In the last row nobody answers the probe, so the leader rotates after its own 5 s, which double. Answering would make upgraded gates elect. The check requires a delivery only after the repair in
one case: a refused releaser of 0.2.0 beside two followers of 0.2.0. No upgraded program sees that request, and 0.2.0 alone fails it too.

## A later repeat

With a development version between 0.3.0 and 0.4.0, after the changes to calls, heartbeats and elections, all five checks passed against 0.2.0.

| Check | Commands | Result |
| --- | --- | --- |
| `vendor-first` and `sites-first` | 174 and 175 | The loops delivered 1,138 releases, the slowest in 0.5 s |
| `mixed-faults` | 121 | Passed |
| `interface` | 158 | No difference beyond the expected one |
| `mixed-gates` | 136 | All 47 releases were delivered during their fault. Two took over 5 s, namely 5.4 s and 10.4 s, both in the last row above |

The checks run local processes, so they do not install the systemd units, Kubernetes manifests or alert rules of the changelog's step 2.

## A file with two of three shard replicas upgraded

`payload-files` once saw a receipt before the third upgrade. A shard replica enables a feature once a majority reports it and no peer has reported its absence. Just after its restart,
the second replica had the first one's report but not yet the old one's, and the gate's retry arrived then. The receipt was right, because it promises a verified majority. Waiting for every peer would stop
deliveries whenever one replica restarts while another is down. The check now sets up both states, and in the second also hashes the majority's files, and the third replica's after its upgrade.

## From 0.5.0

Seven checks expected refusals that only 0.4.0 gives. They now expect the success. All ten passed against 0.5.0, side by side on one machine, and found no bug.

| Check | Change |
| --- | --- |
| `vendor-first` | An upgraded releaser delivers through an old leader. One site also upgrades `releaser serve` and `audit --watch` on their stored state |
| `payload-files` | Each shard replica copies a missed file before and after its upgrade. Both releasers send files through both leaders, and both versions merge and audit them |
| `model-files` | Both command lines merge with Adam under both leaders, and a majority must store each version's files |
| `credentials` | An old shard replica confirms a revocation. The old site sees and accepts the new authority and vendor key |
| `erasure` | No format is activated. A third site is removed by 0.5.0, and the removal is repeated during and after the model log's upgrade |
| `plan-rollout` | A proposal to one site works at each stage of the shard's upgrade |
| `mixed-faults` | The old command line merges beside unstarted sites, and the old auditor is excused no warning |

`interface` lost its three expected differences from 0.4.0. It has one from 0.5.0, the optional file of `model publish`, and ignores the value of the `version` label.
No check covers the routes of the vendor's first step, a pending move, a recipe with `algorithm = 4`, or the declarations for other exporters' files.

An independent reviewer (a model) found these checks as strict as before or stricter, because each refusal that only 0.4.0 gives became a required success, but none of them changes a log's format any more.
