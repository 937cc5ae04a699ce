# Stopping a closed site's gates improved its verdict

**Found by.** An independent tester (a model).

**How it showed.** An audit was `incomplete` with `unverifiable-send`. Once the gates were stopped, it was `proven`, without the owner's acknowledgement.

**Cause.** The audits of retired gates repeated a stored list of findings, which kept only two kinds of lag. `roster-unlogged` vanished in the same way.

**Fix.** Gaps and unverifiable records are judged again from the stored journal states, by the code that judges them with a gate. So the owner can still
acknowledge them, and a state directory of 0.5.0 regains its finding. Without the gate's answer, a roster that the verified log lacks is `roster-unlogged`.

**Test.** `tests/unit/audit/test_retired_gates.py`: `test_unverifiable_send_outlasts_the_gates_until_the_owner_acknowledges_it` and
`test_unlogged_roster_outlasts_the_gates`. Both failed without the fix.

**Cost.** None.
