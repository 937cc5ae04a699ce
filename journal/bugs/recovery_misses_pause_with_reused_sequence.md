# A recovery loses a command whose sequence number the gate has reused

**Found by.** An independent tester (a model). Version 0.3.0 has it.

**How it showed.** The newer of two backups of the gate held an unwitnessed `set-budget`. The older was restored, and the owner paused, with the same sequence number.
The newer was then restored. `gate recover` started a successor that was not paused, and a release left in the next period. In simulation, a withdrawal was lost in the same way.

**Cause.** The recovery took each archived command below the gate's next sequence number as present, although the log had diverged.

**Fix.** `find_diverged_sequence` compares the archive's acknowledged entries with the gate's, newest first, until one matches. A successor repeats the commands from the first that differs.
After a divergence, the recovery also stops releases if the archive's last confirmed pause or closure has no later resume. A successor with [conflicting commands](stale_archive_overrides_delivered_commands.md) is paused.

**Test.** `tests/unit/gate/test_owner_recovery.py`: `test_successor_repeats_a_command_whose_sequence_number_the_gate_reused`, with a pause and with a withdrawal.

**Cost.** Up to two more requests for a recovery without divergence, and two for each differing command. A gate serves only witnessed entries, so a command that its backup holds without a checkpoint
counts as lost, and is repeated in order. `policy show` does not make this comparison.
