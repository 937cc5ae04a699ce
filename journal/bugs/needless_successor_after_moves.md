# A recovery forfeited the budget although the mirror was complete

**Found by.** An independent tester (a model).

**How it showed.** After a witness move, and a shard move that the former shard missed, `gate recover` started a successor.

**Cause.** The refill read only the former shard. The new witnesses then showed the shard move, but the refill repeated only for a new generation.

**Fix.** As in [recover_after_two_moves](recover_after_two_moves.md). The refill also repeats whenever it has added a roster.

**Test.** `test_former_shard_that_missed_the_move_causes_no_successor` in `tests/unit/gate/test_owner_recovery.py`.

**Cost.** None beyond that fix.
