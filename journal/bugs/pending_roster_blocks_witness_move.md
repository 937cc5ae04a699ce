# A pending roster blocked the move of a witness

**Found by.** An independent tester (a model).

**How it showed.** A roster was committed while the site's mandatory witness was lost. After that witness moved, `node update-roster`
always exited with 75, and releases stayed pending.

**Cause.** The handover used the old URL, and the roster with the new URL may only follow that handover.

**Fix.** While the owner submits a signed roster that changes only witness URLs, the leader uses them for one round, and journals that roster
as their approval. Refusing changes during a witness outage was rejected, because a revocation must bind at once.

**Test.** `test_new_witness_url_completes_the_previous_handover`.

**Cost.** An auditor of 0.3.0 reports those requests as unapproved if it reads the journal before the new roster is committed.
Its verdict stays `violated` until [it is upgraded](upgraded_auditor_keeps_witness_move_violation.md).
