# One part beside an import held the day back

**Found by** an independent tester (a model).

**How it showed.** After `outcomes import --no-seal`, an agent wrote one row. The scheduler asked for `equal_rows`, although it sent the day without that row.

**Cause.** An import counted only as its table's only file.

**Fix.** The writer's parts do not count.

**Test.** A case of `test_exported_day_is_held_back_until_the_site_rules_out_repeated_rows`.

**Cost.** None.

**Review.** An independent reviewer (a model) found the changed test's assertions and refusals as strict as before, but its new case replaced the only scheduled day with an import alone.
