# A refill skipped a predecessor log that the former shard held

**Found by.** An independent tester (a model).

**How it showed.** A site with an earlier successor log lost its gate's disks during a move that the new shard had not received. The former shard was unreachable when `gate recover` started, and returned while it ran. The command exited with 0, but generation 0 was never refilled: its delivered window was `refused`, and `model verify` of the version that used it exited with 2.

**Cause.** `_refill_chain` kept the former shard's error for one generation, and then read the next generation from that shard. Its genesis entry ended the unread generation, to which no retry returns.

**Fix.** After an error, an attempt reads nothing more from that former shard, so the retry starts at the same generation.
Raising at once was rejected: a removed shard would then block a recovery although a later shard holds the move in a later generation. A gate delivers predecessors first, so that shard holds them too.

**Test.** `test_failed_read_of_the_former_shard_skips_no_generation` in `tests/unit/gate/test_move_recovery.py`. Two tests beside it cover a removed former shard, with and without `--skip-former-shard`.

**Cost.** None measured. A log that has already skipped a generation is not repaired.
