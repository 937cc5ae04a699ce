# Why a cluster collapsed on one core

**Problem.** Under random faults, 24 nodes and their clients made 381 releases in 90 s on three cores, and 4 on one. Audits still found no witness quorum 20 s after the last fault.
Hedges and timeouts were the suspects. An independent tester (a model) found it, with a load in which each site's requests pass an inspecting proxy.

## The cause

**Wrong guess: Raft.** That run had 8 new leaders and 15 starts of gates, so elections were not the cause. The gates' profile showed relayed requests instead, and their logs said "no connection was established".

The starved process was the proxy. Linux shares a core between sessions first. Each node has its own, but the proxies shared one with about 20 commands.

| The load for 90 s; one run each, on a busy machine | Delivered releases | The gates' tunnels to witnesses that were accepted; the median time to open one, s |
| --- | --- | --- |
| 0.6.0 on eight cores | 216 | 75; 0.04 |
| 0.6.0 on one core, with each proxy in its own session | 92 | 61; 0.09 |
| 0.6.0 on one core | 16, 23, 29 | 274 and 519; 5.5 to 12 |
| The fix on one core | 73, 72 | 218 and 208; 1.7 to 2.5 |

A proxy's kernel acknowledges a CONNECT at once, and the proxy is then silent until the tunnel is open. That looks like a dead server behind it. So after 0.2 s the leader asked each follower to relay,
through the same proxy, and each path repeated its tunnel every 3 s. The proxy opened them in order, long after their clients had left. A corporate proxy that is overloaded does the same, so this is no artefact.

## The fix

**A tunnel that opens late counts as a heartbeat for every request through that proxy,** for twice its latency and at most 10 s (`transport/proxy_queue.py`). The schedule already had the rule that such a request gets no copy, and a longer timeout.

`python -m benchmarks.slow_proxy` serves one thing at a time, and starts with no open tunnel. A release needs four, and an audit five. Cells are seconds, and the tunnels in brackets, from one run each.

| Seconds for a tunnel | Release before | After | Audit before | After |
| --- | --- | --- | --- | --- |
| 0.3 | 14.3 (41) | 4.3 (11) | 14.4 (41) | 2.8 (6) |
| 0.6 | Timeout after 60 (329) | 8.4 (11) | Incomplete after 70 (231) | 8.7 (11) |
| 1 | Timeout after 60 (292) | 21.9 (18) | Incomplete after 70 (211) | 15.3 (12) |

`test_witness_quorum_answers_through_a_starved_proxy` shows it in virtual time.

## What failed or was rejected

- **The leader's own tunnels were not enough.** At 1 s for a tunnel, its followers repeated theirs every 3 s for ever. A relay now reports its proxy's deadline with its progress.
- **A late tunnel alone is not proof.** A paused shard replica delayed a tunnel through an inspecting proxy by 8 s. The next fault's hedge then waited, and `test_stalls.py` failed.
  So a tunnel counts only if nothing newer has overtaken it, and any quick reply through the proxy ends the wait.
- **A backoff between tunnels** was not built. It needs no evidence, but would delay the end of every outage behind a proxy by as long as the outage had lasted.

## What remains

Until the first tunnel has opened, nothing shows the queue, so a first call still opens one on each path. If a proxy has just opened one late, and no reply has passed since, a dead server costs up to 10 s more.
