# A successor repeated a closure that never reached the gate

**Found by.** An independent tester (a model).

**How it showed.** `site close` was killed after it archived its command, and the site stayed open. After the gate and its shard lost their disks, `gate recover` closed the site for good.

**Cause.** The archive stores a command before it is sent. A repeat of `site close` that found the site closed exited with 0 and recorded nothing, so a confirmed closure left the same archive as an unsent one.

**Fix.** Every owner's command that reads a closed ledger records that [in the archive](old_command_overwrites_closure.md), before it reports anything. A successor repeats a closure that was acknowledged or observed. It replaces any other
with a pause, which refuses the same releases, and `gate recover` names it in `unacknowledged_commands`. Later acknowledged commands do not confirm a closure, because they may belong to a successor that omitted it.

**Open.** Version 0.3.0 recorded no observation, so its copy of a closure whose repeat exited with 0 equals that of an unsent one. The former must stay permanent, so both are repeated.
`test_successor_omits_a_closure_that_0_3_0_never_sent` is expected to fail.

**Attempt.** With the owner's client of 0.3.0 and real processes, a closure timed out, the gate logged it, and a repeat succeeded. The repeat changed no byte of the archive.
Treating every such copy as unsent passes the test above, but the successor of that confirmed closure then accepts a resume, in a simulated run.
After the gate and the mirror have lost the entries, the witnesses hold only a size and a root, which do not show whether the last entry is a closure or a release.
An auditor's state can, but need not exist. The change was dropped: it undoes a command that succeeded, whereas the present rule completes the owner's last signed command, whose outcome was unknown.

**Test.** `test_successor_omits_a_closure_that_was_never_sent` and `test_successors_repeat_a_closure_that_the_gate_has_shown` in `tests/unit/owner/test_unacknowledged.py`.

**Cost.** One optional field in a command's copy. If a closure timed out, only an audit saw it, and the mirror lost it too, the owner must close the successor again.

**Review.** An independent tester (a model) agreed that the changed test keeps the former assertion, and found that [a later command could overwrite the observation](confirmed_closure_is_overwritten.md).

**Closed in 0.5.0** by [the successor's statement](../successor-statement.md).
