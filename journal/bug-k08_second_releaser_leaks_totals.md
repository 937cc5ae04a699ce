# A second releaser sent totals to replaced replicas

**Found by.** The docs admitted it, and an independent tester (a model) reproduced it.

**How it showed.** Two replaced replicas that still ran formed a majority for a releaser without the stored serials.

**Cause.** Their own answers were all that vouched for them.

**Fix.** Partial. Replaced replicas never pass the witnesses' rollback check. A leader now says so in its replies, and the releaser sends
empty totals until that changes. Those still get statuses, refusals and originals.

A holder who alters the program can omit the header. Demanding recent cosignatures would not stop it: it can claim to be version 0.3.0,
which a releaser without state must accept. `replica-serials.json` remains the defence against that. A client that has no reply yet, as in a
direct call of `submit_totals`, also starts with empty totals.

A running copy of a majority, which passed its check before the replacement, gets totals until its next round. The simulator shows that
in the expected failure `test_running_copy_of_a_gate_gets_no_totals_after_its_replacement`. Until it asks the witnesses, such a copy has the same state and inputs
as an idle gate, so any fix needs a witness round before each run's totals. There are two points for it:

- At the request for the plan, or the announcement. That is ruled out: the vendor would see when reading starts and ends, and so learn about the table's size.
  The [threat model](../docs/threat-model.md#noise-in-advance) promises that an announcement causes no request outside the site.
- After reading: the releaser sends empty totals first, and real ones once the leader has had a new round. The vendor sees a request at that time anyway, and no guarantee
  is known to forbid it. It would change [the documented order of requests](../docs/failover.md#before-a-release), add a round trip to the vendor, and keep totals
  at the releaser during any outage of the witnesses, where the gate now commits them. It would not bind a copy that runs 0.3.0 or altered code.

**The second is untried**, for lack of time. Nothing shows that it is impossible.

The script takes a queued request as a leak, so it first failed on the empty ones. Only those now wait outside the queue; real totals still
show there. An independent tester (a model) agreed that it passes for a real reason: with a releaser of 0.3.0 it still reports 3 leaks in
3 runs. For 32,768 values, relays counted at most 28 kB to the old replicas, against 1,057 kB from that releaser.

**Test.** `unit/gate/test_policy_version.py`: `test_leader_gets_no_totals_before_the_witnesses_confirm_its_log`, which inspects the bodies.
`test_first_request_has_no_totals_for_replicas_from_before_a_replacement` is an expected failure where they omit the header.

**Cost.** One more round trip for a run that starts just after an election. Not measured.
