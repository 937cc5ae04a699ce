# A change to witnesses without a live quorum stops the gate

**Found by.** An independent tester (a model).

**How it showed.** One witness was down, and `roster set-witnesses` dropped another by mistake, or made the stopped one mandatory. The command exited with 75, but the roster was logged and releases stopped.
Only the witness's return or an override ended that.

**Cause.** Only new witnesses and new URLs were checked before a roster was logged. Those that it kept were assumed to answer.

**Fix.** If a roster changes the possible quorums, the leader also asks the witnesses that it keeps, until both quorums have answered (`ConnectionCheck._require_live_quorums`).
Other rosters, such as a revocation, still need no witness to be logged.

**Test.** `test_roster_is_logged_only_if_a_quorum_of_it_answers` in `tests/unit/gate/test_witness_admission.py` fails without the fix.

**Cost.** One more round trip in a change of witnesses. A witness can still fail between the check and the handover.
