# A link that only witnesses held was in no audit

**Found by** an independent tester (a model).

**How it showed.** An owner key posted a link with another auditor's key to two witnesses, and read the mirror with that key. The gate kept releasing, and the audit was proven without a warning.
With a link that listed its own replicas and witnesses, and a second that returned to the real ones, it also erased every payload.

**Cause.** A witness stores any owner-signed link, which [confirms](../witnessed-links.md) it. The gate continues while a majority of its keys stay listed. The audit adopted the longer chain without comparing it with the log.

**Fix.** The audit compares that chain with the one that the gate has committed, and is incomplete with `roster-unlogged` if the gate lacks a link.
The erasure remains possible. A stricter check of the proof would not end it, because a recovery that has lost every replica key logs its erasures with the owner's key alone.

**Test.** `test_link_that_witnesses_hold_and_the_gate_lacks_is_reported` in `tests/unit/audit/test_abandoned_branches.py`.
`test_owner_key_alone_erases_nothing_after_it_posts_its_link_to_the_witnesses` is an expected failure.

**Cost.** None: the audit already read the gate's committed state.
