# After a restore, `--disk-destroyed` fences the wrong copy

**Found by.** An independent tester (a model), as a lead that a script then confirmed.

**How it showed.** A witness was retired and moved, and the administrator's directory was restored from before that move. The witness was then moved with `--disk-destroyed`.
When its second machine returned, that copy was still running after 20 s. Without the restore, it exited with 2.

**Cause.** The fence names the TLS key that the directory holds, which was the first copy's.

**Failed attempt.** Each copy recorded its retired predecessors, and stopped on their tokens too. That fixed this case on real processes, but stopped a witness's only copy for good in another: a move with
`--disk-destroyed` is undone by a restore, and the first machine returns, is retired and is moved. In both cases, the successor of a retired copy gets that copy's token from a peer, and only the order of the two moves differs.
The restore erased the record of that order. The attempt was dropped.

**Test.** `test_move_fences_a_copy_that_a_restored_directory_never_held` in `tests/integration/test_unfenced_move.py` is expected to fail.

**Cost.** None. `vendor replace-witness` and `roster replace-replica` change the signing key, and so do not depend on the fence.

**Since 0.5.0,** [another rule](../directory-is-no-authority.md) applies, and the expected failure is gone.
