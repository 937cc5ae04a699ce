# A recovered gate ignored the only witness of a delivered release

**Found by.** An independent tester (a model), before the release. [An attempted fix](returning_witness_halts_recovered_gate.md) had caused it.

**How it showed.** The gate, the shard and two witnesses were restored to before a delivered release, and a third witness had missed it. The fourth returned after `gate recover`.
The gate did not halt, and delivered the window again with other noise. The audit was proven.

**Cause.** The recovery's own round counted as a quorum that had cosigned the smaller tree later, which made the returning witness's checkpoint stale.

**Fix.** That change is undone. `recovered-note/1` is always empty, and only marks a finished recovery.

**Test.** `simulation/test_absent_witness.py::test_returning_witness_with_a_delivered_release_prevents_a_second_one`. It failed without the fix.

**Cost.** A returning witness with an abandoned checkpoint halts the gate again. Once the log has grown, such a checkpoint is still stale, and a release before that witness returns is not protected. The README lists that.
