# A successor named a stale checkpoint

**Found by.** An independent tester (a model).

**How it showed.** After an undelivered witness move and the loss of the gate, the successor named the handover's checkpoint, and every later audit was `violated`.

**Cause.** Only the former witnesses were asked. One report also sufficed, however old it was.

**Fix.** As in [recover_after_two_moves](recover_after_two_moves.md). A successor also needs reports from a quorum of the newest roster's witnesses. If those are lost for good, for example after a mistyped `set-witnesses`, a halted gate would have no way out, because it refuses an override. So `--skip-lost-witnesses` starts the successor without them. Standard witnesses are [asked for their size](standard_witness_successor_is_violation.md).

**Test.** `test_successor_names_the_checkpoint_of_witnesses_that_the_gate_has_forgotten` and `test_successor_needs_a_witness_quorum_unless_the_owner_skips_it` in `tests/unit/gate/test_owner_recovery.py`.

**Cost.** A successor waits for a witness quorum, which it needed anyway to open its period. One new option.
