# A successor's forfeit omitted a budget that only the auditor had

**Found by.** An independent tester (a model).

**How it showed.** The gate, the shard and the owner's directory were restored to before a higher budget. The lifetime cap counted 5% of what had left.

**Cause.** The successor took budgets from the gate, the shards and the archive only.

**Fix.** An audited copy with entries that the gate lacks is a source like a shard's branch, for budgets, caps, the plan, withdrawals, retention and a closure.

**Test.** The case `only-the-auditor-has-a-budget` of `tests/simulation/test_recovery_sources.py`.

**Cost.** None.
