# The rollback check of a restored gate was a violation after an owner key rotation

**Found by.** An independent tester (a model).

**How it showed.** A restore lost an unwitnessed roster with new witnesses, and the owner rotated the owner's key. The gate was then restored from a backup with the lost
roster, asked that roster's witnesses, and halted. Once the right backup was restored, the audit stored an `unjustified-send`. That needed a standard witness
among them, or send journals that the restores had kept.

**Cause.** Of the [two rules for a retired key](retired_owner_key_justifies_send.md), one exempted no read. The other recognised a read by its path, but a
standard witness has no query, and is offered the last witnessed checkpoint.

**Fix.** Both rules exempt the same reads, which include a logged checkpoint that goes to a standard witness of the journalled roster. A `journal-gap` names the
destination. Under neither rule do that roster's replica keys sign a lost tree.

**Test.** `test_retired_owner_key_approves_a_rollback_check`.

**Cost.** With a retired key, a faulty replica's read of an unapproved URL is only a warning, even if its journal has named the rotation.
