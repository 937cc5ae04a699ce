# Any command made the releaser forget a lost stop

**Found by.** An independent tester (a model).

**How it showed.** A restore lost a stop that [the releaser had stored](k02_pause_lost_after_restore.md). The owner withdrew an old window,
and the next release was delivered without a resume.

**Cause.** Every later command counted as a resume. In the simulator, the releaser also replaced its record with an earlier pause of a
halted gate, whose refill then restored the resume of that pause.

**Fix.** A client states a pause in every request, and the gate's reply keeps it unless a later command is a resume. Only a leader that
has passed the rollback check can lower the client's version.

**Test.** `unit/gate/test_policy_version.py`: `test_only_a_resume_ends_a_lost_stop`,
`test_earlier_pause_of_a_halted_gate_does_not_replace_a_lost_stop`.

**Cost.** The gate reads the commands that followed a stated pause. Not measured.
