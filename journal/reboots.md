# Nights during a vendor's reboot

**Problem.** Two rows of the [fault matrix](fault-matrix.md) missed by seconds: every vendor machine reboots, and one reboots while another is down.
We logged every outbound request of real processes, with 25 to 30 sites on `benchmarks/emulated_hosts`, 80 ms from the vendor. All hosts shared four cores.
The figures precede [the rule that a receipt needs a verified majority](bugs/k01_two_branches_get_receipts.md), under which the second fault delays deliveries until it ends.

## The slowest site's timeline

| Wait | Seconds | Change |
| --- | --- | --- |
| The witness catches up inside the gate's request, in many small batches | 0.4 | It starts with the process, in batches of 256, and verifies no checkpoint that it already holds. |
| The catch-up waits for the dead machine | 0.85 | Background passes find silent servers first. |
| The idle connection to the shard is stale, and is replaced after the witnesses have answered | 0.3 | It is probed and reopened beside each repeated request to a witness. |
| The restarted shard answers a deflated delivery with 415 | 0.15 | It admits the keys of its stored rosters at its start. |
| The delivery goes to the dead replica first | 0.25 to 0.55 | A host whose witness lost a request comes last. |
| The same in the next night, because the verified replica held rechecks for 2 s and looked as dead | 0.5 | It refuses them at once, and a server that responded precedes a silent one. |

No rule for old or empty disks changed. A background catch-up still needs every server's reply. One catch-up now takes 0.46 to 0.53 ms of CPU time at four
in-memory witnesses together, instead of 1.27 to 1.65 ms.

## Results

Cells are seconds added to the slowest site, except "after listening", which runs from the restart to the last receipt. The first and last rows give the range of three
alternating runs, and the others are single runs. Later commits include unrelated changes. Fault-free nights took 0.8 to 1.1 s.

| State | All reboot before the night | At the peak, after listening | One down and one reboots, before | At the peak, after listening | Next night |
| --- | --- | --- | --- | --- | --- |
| `57484aa` | 1.01-1.15 | 1.35-1.73 | 0.54-0.76 | 1.66-1.79 | 0.43-0.66 |
| The witness's and the shard's changes | 0.78 | 0.67 | 0.76 | 1.50 | 0.85 |
| Probes of idle connections, and silent servers last | 0.40 | 0.80 | 0.48 | 1.41 | 0.33 |
| Lost hosts last, and reopening beside repeats | 0.22 | 0.72 | 0.42 | 1.12 | 0.35 |
| With the delay for relays | 0.33-0.42 | 0.46-0.76 | 0.36-0.47 | 0.78-0.83 | 0.19-0.31 |

## Wrong guesses, and what they uncovered

- **The time after listening hid a cost.** It halved while the whole night did not improve. Gates retried four witnesses through every follower, and starved the starting
  nodes of CPU time. The profile was flat, so only fewer attempts could help. A relay that cannot connect now waits 1.5 s. In three nights each, the gates' CPU time fell from
  13-15 s to 9-10 s, and the night from 6.1-6.6 s to 4.5-4.9 s. In the final runs that night varied from 4.1 to 6.1 s, against 6.1 to 6.8 s at `57484aa`.
  The price is up to 1.5 s more after an outage, for a leader whose only path is a relay.
- **Prompt refusals made rechecks frequent.** A request for the head waited for the dead replica, and meanwhile repeated the other two several times a second. After an
  unanswered delivery, the same wait also held the next one back. That call now ends when a majority has refused, and a failed recheck waits 3 s.
- **A balancer's 502 turned every batch into single requests,** like the 404 of a 0.2.0 server. So did a starting shard's 503.
- **Copies of one checkpoint get 409,** and are repeated. Answering 200 would save a round trip at most, and break the C2SP protocol. Not built.

## What still misses

With 340 sites on separate machines, with a development version without the delay for relays, the last receipt came 2.2 s after all nodes listened, against a target of 1.5 s.
With one machine down it came after 2.0 s. A reboot that ended before the night added 0.5 s and 0.8 s to the p99. The gates used 120 CPU-seconds in the first case, and 20 in a usual night.

A reboot at the peak cannot meet +0.5 s while another machine is down: two of four witnesses are no quorum, and the reboot itself takes about 3 s. In the remaining profile
of the gates, the leader's call takes a fifth, and followers' relayed requests an eighth, half of it in polling their progress.
