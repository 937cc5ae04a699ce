# A second releaser sent totals to replaced replicas

**Found by.** The docs admitted it, and an independent tester (a model) reproduced it.

**How it showed.** Two replaced replicas that still ran formed a majority for a releaser without the stored serials.

**Cause.** Their own answers were all that vouched for them.

**Fix.** [The witnesses now prove the roster](../roster-proof.md). The rest of this note describes the first, partial fix. Replaced replicas never pass the witnesses' rollback check. A leader now says so in its replies, and the releaser sends
empty totals until that changes. Those still get statuses, refusals and originals.

A holder who alters the program can omit the header. Demanding recent cosignatures would not stop it: it can claim to be version 0.3.0,
which a releaser without state must accept. `replica-serials.json` remains the defence against that. A client that has no reply yet, as in a
direct call of `submit_totals`, also starts with empty totals.

A running copy of a majority, which passed its check before the replacement, gets totals until its next round. The simulator shows that
in the expected failure `test_running_copy_of_a_gate_gets_no_totals_after_its_replacement`. Until it asks the witnesses, such a copy has the same state and inputs
as an idle gate, so any fix needs a witness round before each run's totals. There are two points for it:

- At the request for the plan, or the announcement. That is ruled out: the vendor would see when reading starts and ends, and so learn about the table's size.
  The [threat model](../../docs/security.md#noise) promises that an announcement causes no request outside the site.
- After reading: the releaser sends empty totals first, and real ones once the leader has had a new round. It would not bind a copy that runs 0.3.0 or altered code.

**The second was built in four variants, and none was kept.** In each, the releaser always sends empty totals first, and the leader asks the witnesses before it answers.
It asks either for cosignatures or for their roster chains. If no quorum answers in time, it either keeps the totals away (strict) or accepts them.
Each was run once in the simulator, with four witnesses:

| Variant | The copy reaches the witnesses | The copy is cut off from them | Witness requests: delivered / refused run | Releases of a run that times out in a witness outage |
| --- | --- | --- | --- | --- |
| Unchanged | Leak | Not run | 4 / 0 | Both delivered afterwards |
| Cosignatures, strict | Leak | No leak | 8 / 4 | None; the run must be repeated |
| Cosignatures, at most 2 s | Leak | Leak | 8 / 4 | Both delivered afterwards |
| Roster chains, strict | No leak | No leak | 8 / 4 | None; the run must be repeated |
| Roster chains, at most 1 s | No leak | Leak | 8 / 4 | Both delivered afterwards |

The test gives the witnesses the new roster but no larger checkpoint, so they still cosign the copy's. With a larger one they should refuse; that was not run.

So a fix is possible, and the third variant is one. But a cut-off copy cannot tell its state from an outage of the witnesses, so whatever protects it also stops an
ordinary gate from committing during one. The fourth keeps that availability, and misses a copy that is cut off. All four make
[two round trips to the vendor](../../docs/failover.md#before-a-release) three, in every release. They also show the vendor each refused run, for example
during a pause, although [refusals must not reach it](../../docs/security.md#what-crosses-the-boundary). Deciding the refusals before the round should avoid that, and was not built.

The script takes a queued request as a leak, so it first failed on the empty ones. Only those now wait outside the queue; real totals still
show there. An independent tester (a model) agreed that it passes for a real reason: with a releaser of 0.3.0 it still reports 3 leaks in
3 runs. For 32,768 values, relays counted at most 28 kB to the old replicas, against 1,057 kB from that releaser.

**Only a part is undecidable,** according to an independent reviewer (a model), who built no further variant. So the bug stays a known issue.

| The replaced majority | Has the same replies as | Decidable? |
| --- | --- | --- |
| Reaches the current witnesses, unaltered | An idle gate, until it asks them | Yes, by a third round trip in each release |
| Is cut off from them, or runs altered code that says so | A current gate during an outage of the witnesses | No, but one answer is safe in both: send no totals without a fresh, witnessed proof of the roster. No promise forbids that, but a run that times out in such an outage would commit nothing |
| Reaches former witnesses that an override has replaced, and that still run | The site as it was at the releaser's backup | No. Every key that this releaser can know of gives the same answers, and a restore resets any fact that it records |

**Test.** `unit/gate/test_policy_version.py`: `test_leader_gets_no_totals_before_the_witnesses_confirm_its_log`, which inspects the bodies.
`test_first_request_has_no_totals_for_replicas_from_before_a_replacement` is an expected failure where they omit the header.

**Cost.** One more round trip for a run that starts just after an election. Not measured.
