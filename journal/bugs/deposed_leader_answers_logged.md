# A deposed leader could answer `logged` after `delivered`

**Found by.** An independent tester (a model), by reading the code.

**How it showed.** In the simulator, a leader without a quorum reported a repeated release from its own state.

**Cause.** A request with no new key never confirmed the leadership.

**Fix.** It does before it reports an undelivered release.

**Test.** `unit/gate/test_policy_version.py`: `test_leader_without_a_quorum_does_not_report_a_release_as_undelivered`.

**Cost.** One round trip among the replicas for such a repeat. Not measured.
