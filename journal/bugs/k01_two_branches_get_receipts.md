# Two branches of one log each got a receipt

**Found by.** An independent tester (a model).

**Symptom.** One shard replica lagged, one had lost its disk and the third was down. A restored copy of a site then got `delivered` for a second
payload at an index that already had a receipt.

**Cause.** A delivery needed only one verified member in its majority ([the earlier choice](../rebooted-shard-replica.md)). The lagging replica and the
empty one formed such a majority, and neither knew the first branch.

**Fix.** Deliveries follow the rule of reads: only verified members count. The separate rule is deleted. No weaker rule works, because those two
replicas hold exactly what they would hold after a plain reboot.

**Test.** `run_second_branch_beside_unverified_member` in `tests/simulation/shard/scripted_schedules.py`. The `shard` simulator again rejects every
stale reply, reply to a revoked key and second receipt, and keeps the double faults that it had gained. The tests that required such a delivery now
require that it waits, and completes within the same bound once the third replica returns.

**Cost.** With one shard replica down and another rebooted, deliveries wait until the first returns or is replaced. No format changed.
The fault matrix no longer has that row, because its nights cannot finish while the fault lasts.

**Review.** An independent tester (a model) agreed that the `shard` simulator is again as strict as before unverified members counted,
and that the changed delivery tests keep their faults and time bounds.

An independent tester (a model) agreed that the shard simulator again rejects stale replies, replies to revoked keys and a receipt for a second branch.
