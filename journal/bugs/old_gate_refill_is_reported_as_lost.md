# Entries that an old gate still holds are reported as lost

**Found by.** An independent tester (a model). It is a regression from the fix of [waiting for lost entries](lost_entries_wait_for_refill.md).

**How it showed.** A gate of 0.2.0 delivered its successor log to an emptied shard first. `model show --releases` exited with 2 and called the predecessor's entries lost. A restart of the gates refilled them.

**Cause.** Only gates of 0.3.0 and later refill a predecessor first, and the mirror does not show a gate's version.

**Narrowed.** The message no longer calls the loss certain, and advises restarting or upgrading older gates. The exit code is still 2, where 75 would be right for such a gate. No test checks the wording.

**Test.** `test_entries_that_a_gate_of_0_2_0_still_holds_are_unavailable` is expected to fail. Its mirror also fits a newer gate that has lost those entries.

**Cost.** None.
