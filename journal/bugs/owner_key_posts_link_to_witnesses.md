# An owner key alone read and erased the vendor's copies

**Found by** an independent tester (a model).

**How it showed.** An owner key posted a link with another auditor's key to two witnesses, and read the mirror with that key. With a link that listed its own replicas and witnesses, it also erased every payload.
While the witnesses were silent to the shard, it needed no such request. At first the audit was proven without a warning.

**Cause.** A witness stored any owner-signed link, which [confirms](../witnessed-links.md) it, and a shard made three exceptions for recoveries. The audit adopted the longer chain without comparing it with the log.

**Fix.** Each link needs [a second credential](../second-credential.md). An audit is incomplete with `roster-unlogged` if the gate lacks a link that witnesses hold.

**Test.** `tests/unit/witness/test_link_admission.py`, and `test_owner_key_alone_has_no_effect` in `tests/unit/aggregator/test_stolen_keys.py`, which now includes the requests of the three former expected failures.
`test_link_that_witnesses_hold_and_the_gate_lacks_is_reported` is in `tests/unit/audit/test_abandoned_branches.py`.
Tests that gave a witness a link now sign the request, as a gate does.

**Cost.** Protocol: a gate signs `/v1/add-roster`, and a shard has `/v1/confirm-rosters`. Availability: a site that has lost every key and witness that the vendor knows waits for `vendor confirm-rosters`.

An independent reviewer (a model) found that the changed cases of `test_stolen_keys.py` are at least as strict as before, and the simulator's `vendor confirm-rosters` is confined to the loss that the manual names.
