# `accept-proposal` demanded the deleted owner key

**Found by.** An independent tester (a model).

**How it showed.** After `rotate-key owner`, a proposal that changed only the model log's URLs could not be accepted.

**Cause.** The command signed the newest roster again to get its proof.

**Fix.** As in [interrupted_owner_rotation](interrupted_owner_rotation.md).

**Test.** `test_proposal_without_a_roster_change_needs_no_retired_key` in `tests/integration/test_interrupted_commands.py`.

**Cost.** None.
