# An emptied gate briefly caused `roster-unlogged`

**Found by** an independent tester (a model).

**How it showed.** Before an emptied gate halted, an audit said that witnesses held a roster which the gate had not logged.

**Cause.** The auditor compared the rosters only with the reply of the gate, although its own verified copy had their entries.

**Fix.** A roster counts as logged if either has it.

**Test.** `test_emptied_gate_that_has_not_halted_yet_causes_no_unlogged_roster`.

**Cost.** None.
