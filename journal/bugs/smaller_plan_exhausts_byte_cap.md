# A smaller plan exhausted the default byte cap

**Found by.** An independent tester (a model).

**How it showed.** After `approve-plan --except update`, every release was refused with 98.9% of the budget left. An explicit cap below the bytes already sent
was accepted too.

**Cause.** The default cap follows the plan in force, but bounds the bytes of all plans of the period.

**Fix.** If a change would lower the default so far that the bytes end before the budget, the command first logs the former cap as an explicit one.
`budget-steps.json` in the archive records that it is not the owner's choice, so a later change returns to the default. An explicit cap below the spend is
refused. Keeping the highest default in the ledger needs a new log format, and refusing the approval would stop an owner from removing a query.

**Test.** `unit/audit/test_limit_changes.py`: `test_smaller_plan_keeps_the_byte_cap_until_the_default_suffices` and
`test_byte_cap_that_the_owner_set_is_kept_and_covers_the_spend`. `integration/test_pending_limits.py`:
`test_smaller_plan_releases_after_the_bytes_of_a_larger_one`.

**Cost.** One more signature, or two with a pending budget. The cap stays explicit until the next change, and for good if the archive loses the file. A command
of 0.5.0 still has the bug.
