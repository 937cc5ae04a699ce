# A recovery waited for a delivery that an unfinished move blocked

**Found by.** An independent tester (a model).

**How it showed.** A gate was restored from a backup with a `logged` release and a committed, unwitnessed move, which the witnesses had signed later. `gate recover` always exited with 75, although every node was reachable.

**Cause.** A successor waits until the witnessed entries are delivered. Delivery waited for a checkpoint that covers the move, and a halted log gets no checkpoint.

**Fix.** A halted log delivers its witnessed entries to the shard of its newest roster without that checkpoint. The owner signed that roster, and the successor's chain contains it. Evidence that contradicts the witnessed entries still blocks their delivery.
Omitting the wait was rejected, because it would lose the `logged` release.

**Test.** `test_halted_log_delivers_its_backlog_without_a_checkpoint_of_the_move` in `tests/unit/gate/test_move_recovery.py`. On the real programs, the `logged` release was then delivered and merged, and the audit was `proven`.

**Cost.** Until the recovery ends, the new shard holds entries but not the roster that names it.
