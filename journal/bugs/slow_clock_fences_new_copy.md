# With a restored directory and a slow clock, a move fences the new copy

**Found by.** A lead of an independent tester (a model), which a developer (a model) reproduced.

**How it showed.** A witness was moved with `--disk-destroyed`, the directory was restored to before that, and the move was repeated with a clock that was an hour slow. On real processes, the newest copy exited, and the undone move's copy kept running.

**Cause.** [Only the time orders two moves](../directory-is-no-authority.md#destroyed-disks) once the directory is restored.

**Open.** The command works offline, since it must move a group that has lost its quorum, so it has no other clock. A further move with a right clock gets a higher serial.

**Test.** `test_undone_move_does_not_fence_the_copy_of_a_move_with_a_slow_clock` is expected to fail.
