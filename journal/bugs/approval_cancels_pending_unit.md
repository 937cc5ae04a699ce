# An approval cancelled a pending privacy unit without confirmation

**Found by.** An independent tester (a model).

**How it showed.** A plan with `customer_id` was pending. An ordinary proposal with `contract_id` was approved without `--yes`, and in the next period one
customer moved a count by 512.

**Cause.** `list_weakenings` had its own model of a change, with a special case for a pending budget and none for a pending plan.

**Fix.** It compares two states of the ledger, in the present and in the next period. A command predicts the second state with the rules of the ledger, and an
audit has both. `SiteLedger.advance_time` is the one function for the limits at a time.

**Test.** `unit/audit/test_limit_changes.py`: `test_cancelled_pending_unit_needs_confirmation`, and the seeded
`test_any_change_is_predicted_confirmed_and_audited_alike`. `test_plan_is_compared_with_the_one_in_force` cancels such a plan, and now expects that weakening
too. An independent reviewer (a model) found that check stricter than before, and those of `unit/ledger/test_cadence.py` and
`unit/gate/test_owner_recovery.py`, which only follow new signatures, as strict as before.

**Cost.** Audits flag such changes in stored logs too. A pending budget that is replaced by a stricter one is no longer flagged again.
