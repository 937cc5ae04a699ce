# A change to witnesses without a live quorum stops the gate

**Found by.** An independent tester (a model).

**How it showed.** One witness was down, and `roster set-witnesses` dropped another by mistake, or made the stopped one mandatory. The command exited with 75, but the roster was logged and releases stopped.
Neither `roster cancel` nor the former list ended that. Only the witness's return or an override, which flags every later audit, does.

**Cause.** `list_new_witnesses` in `signedlog/witness_admission.py` selects only keys that the present roster lacks, and nothing checks that a quorum of the next roster answers.
The log then accepts no other ordinary roster until the handover is cosigned.

**Still open.** No fix was tried. The proposed one: before logging a roster, require cosignatures of the last checkpoint from a quorum of that roster, at its URLs. That also refuses a standard witness's wrong URL.

**Test.** `tests/open_bugs/scripts/witness_change_without_live_quorum_stops_gate.py` is expected to fail. It has the variant `mandatory`.
