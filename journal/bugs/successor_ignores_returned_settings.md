# A successor ignores a setting that a later restore returns

**Found by** the `admin-recovery` simulator, in seeds 14001801 and 14004692 (`over-budget`), and 14004542 and 14004950 (`retention-lost`). Commits 91098dca and 68b60fdc fail too. It is open.

**How it shows.** The owner lowers the budget, or sets a lifetime cap or a retention period. The gate, the shard and the owner's archive are restored to before that command, and `gate recover` starts a successor without it. A newer backup of the gate or the shard then returns the command. `gate recover` succeeds, but the successor keeps its settings, so it can release at the higher budget, or keep payloads too long. `policy show` prints the settings in force, and the owner can set them again.

**Cause.** `draft_successor` combines the sources' settings once. No later recovery reads the settings of an ended generation. A returned closure does apply.

**Why it is open.** A fix must sign new commands during a recovery, and decide whether the owner has replaced each setting in the successor. A wrong decision about a retention period erases payloads. No fix was attempted.

**Test.** `test_recovery_applies_a_setting_that_returns_after_the_successor` in `tests/simulation/test_known_restore_issues.py` is expected to fail.

**Cost.** None, because nothing changed.
