# With a restored directory and a slow clock, a move fenced the new copy

**Found by.** A lead of an independent tester (a model), which a developer (a model) reproduced.

**How it showed.** A witness was moved with `--disk-destroyed`, the directory was restored to before that, and the move was repeated with a clock that was an hour slow. On real processes, the newest copy exited, and the undone move's copy kept running.

**Cause.** [Only the administrator's clock ordered two moves](../directory-is-no-authority.md#destroyed-disks) once the directory was restored.

**Fix.** Before it allocates a serial, `node move` asks the node's group and the organisation's log replicas for their clocks and for the serials of their peers. For a witness it also reads the fencing tokens that its peers hold.
The new serial exceeds every answer. Each node answers from memory, so one running node without a quorum is enough.

**Test.** `test_move_with_a_slow_clock_exceeds_the_serial_of_an_undone_move` and `test_move_exceeds_the_serial_of_an_undone_move_with_a_fast_clock` in `integration/test_unfenced_move.py`.

**Still open.** If no node answers, the command warns and uses its own clock. It then has the same inputs as a first move, which must work while every node is down, so no fix is possible.
`test_undone_move_does_not_fence_the_copy_of_a_move_with_a_slow_clock` is expected to fail.

**Cost.** One endpoint, and up to 3 seconds for each move while a node is silent.
