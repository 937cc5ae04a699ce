# A retired owner key justified a journalled request

**Found by.** An independent tester (a model).

**How it showed.** After `rotate-key owner`, a record was appended to a journal, with an unapproved witness and a roster for it that the retired key had signed.
The audit was `proven`, without a warning. Version 0.3.0 reported `unjustified-send`.

**Cause.** A [journalled roster](bug-cancelled_lost_roster_is_violation.md) could branch from any epoch of the log's chain.

**Fix.** Once a journal has named a logged roster that includes a change of the owner's key, a branch must start after that change. An earlier record
is still accepted, because an owner may rotate the key after a restore. So is one in a journal that never named such a roster, as a follower's may not.

**Test.** `test_retired_owner_key_approves_no_later_request`.
`test_retired_owner_key_approves_no_request_in_a_journal_that_lacks_the_rotation` is expected to fail.

**Cost.** One more field in the auditor's journal state.
