# A retired owner key justified a journalled request

**Found by.** An independent tester (a model).

**How it showed.** After `rotate-key owner`, a record was appended to a journal, with an unapproved witness and a roster for it that the retired key had signed.
The audit was `proven`, without a warning. Version 0.3.0 reported `unjustified-send`.

**Cause.** A [journalled roster](cancelled_lost_roster_is_violation.md) could branch from any epoch of the log's chain.

**Fix.** Once a journal has named a logged roster that includes a change of the owner's key, a branch must start after that change. An earlier record
is still accepted, because an owner may rotate the key after a restore.

That missed a journal that never named the rotation, as a follower's may not. So a retired key also justifies no record that is dated after the rotation, and was
written after an audit that knew the rotation had read that journal. Either condition alone could accuse an honest gate: after a wrong clock, or a restore from a newer backup.

A read [remains justified](second_restore_accuses_retired_key.md) under both rules, because a replica that is restored to a lost roster asks that roster's witnesses. For it, and in a first audit, a `journal-gap`
[names the destination](lost_roster_destination_is_not_named.md).

**Test.** `test_retired_owner_key_approves_no_later_request` and the two tests after it.

**Cost.** Two more fields in the auditor's journal state.
