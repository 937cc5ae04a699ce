# A wrong clock on the owner's machine refunded lifetime budget

**Found by.** An independent tester (a model).

**How it showed.** With the owner's clock three quarters slow, the lifetime epsilon reached 21.2 under a cap of 19.

**Cause.** The periods that lost entries can have used were counted up to the owner's time.

**Fix.** The time is the upper median of the clocks of the owner, the leader and the witnesses that reported, and never before the log's last entry. The maximum was rejected: one fast clock would spend the cap for good, since `earlier_rho` cannot be lowered.

**Test.** `test_wrong_owner_clock_does_not_change_the_inherited_spend` in `tests/unit/gate/test_owner_recovery.py`.

**Cost.** None. A gate of 0.3.0 reports no clocks, so it needs the upgrade first.
