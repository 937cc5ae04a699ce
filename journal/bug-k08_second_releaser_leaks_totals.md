# A second releaser sent totals to replaced replicas

**Found by.** The docs admitted it, and an independent tester (a model) reproduced it.

**How it showed.** Two replaced replicas that still ran formed a majority for a releaser without the stored serials.

**Cause.** Their own answers were all that vouched for them.

**Fix.** Partial. Replaced replicas never pass the witnesses' rollback check. A leader now says so in its replies, and the releaser sends
empty totals until that changes. Those still get statuses, refusals and originals.

A holder who alters the program can omit the header. Demanding recent cosignatures would not stop it: it can claim to be version 0.3.0,
which a releaser without state must accept. `replica-serials.json` remains the defence against that. A caller of `submit_totals` is covered
only if the same client fetched the plan or the ledger.

The script takes a queued request as a leak, so it first failed on the empty ones. Only those now wait outside the queue; real totals still
show there.

**Test.** `unit/gate/test_policy_version.py`: `test_leader_gets_no_totals_before_the_witnesses_confirm_its_log`, which inspects the bodies.

**Cost.** One more round trip for a run that starts just after an election. Not measured.
