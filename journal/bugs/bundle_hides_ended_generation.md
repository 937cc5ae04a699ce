# A bundle could omit an ended generation

**Found by.** An independent tester (a model).

**How it showed.** The holder of the auditor's key deleted generation 0, with two merged releases, and sealed the bundle again. `verify` said `proven`.

**Cause.** Any part of an ended generation that a bundle lacked was taken for lost in the recovery.

**Fix.** Since 0.5.0, the owner's `start-successor` lists the gate's own copy of each generation as a branch charge without rho. A bundle with fewer entries is
now `incomplete`, with `unread-entries`. That needs no new format. A successor of 0.4.0 or earlier signed no such size: a true loss and an omission then have
the same signed records, so no verifier can tell them apart. That case has an expected failure, and `verify` now says that the entries are lost or omitted.
Making such a bundle `incomplete` was rejected: a site with a true loss under 0.4.0 could never export a proven bundle again.

**Test.** `tests/unit/audit/test_bundle_omissions.py`: `test_bundle_needs_every_entry_that_the_recovery_kept`. It failed without the fix.

**Cost.** If the gate later loses entries that its recovery kept and that no shard has, a new auditor's bundle is `incomplete`, although its audit is proven.
The live audit does not apply the rule, because `site close` would then never finish.
