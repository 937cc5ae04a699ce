# A recovery counts lost releases at a lower budget than they had

**Found by** the `admin-recovery` simulator, in seeds 12001870 and 12002412 of 3,000, and later in 14002370. It is open.

**How it shows.** The owner raises the budget, and the site spends more than the former one. The gate, the shard and the owner's archive are restored to before that command, and no audit has read it. The successor counts the period in full at the former budget, so a lifetime cap admits too much.

**Cause.** Only the witnesses know of the lost entries, and they hold a size and a root.

| Option | Result |
| --- | --- |
| Derive the spend from the number of lost entries | Impossible. One entry can raise the budget to any value, and the next can spend it |
| Count the whole cap after each loss that no source explains | Not built. The sources are the same as after an ordinary restore that lost one night, which would then end the site's releases |
| Let witnesses cosign the spend | It needs a new log format and witness protocol, and standard witnesses could not take part |

An audit marks that spend with `is_lower_bound`. If a backup brings the branch back after the successor has started, as in the second seed, its releases are not charged either.

**Test.** `test_recovery_counts_the_spend_under_a_lost_budget` in `tests/simulation/test_known_restore_issues.py` is expected to fail.

**Cost.** None, because nothing changed.
