# `gate recover` and `policy activate-format` each required the other

**Found by.** An independent tester (a model), before the release. [Another fix](command_of_unrecovered_gate_ends_deferral.md) had caused it.

**How it showed.** A gate with a lifetime cap and a successor log of format 2 was restored from `node backup`. `gate recover` needed format 3 to charge a shard's branch, and the gate refused the activation until its recovery.

**Cause.** A gate that awaits its recovery refused every command but a pause.

**Fix.** It also logs a format's activation, and a merge no longer takes that command as proof that the log has every withdrawal.

**Test.** `test_unrecovered_gate_activates_a_format_and_ends_no_deferral` in `simulation/test_restored_groups.py`, which fails without either half. The tester's script passes on real processes.

**Cost.** An activation ends no deferral of a merge.
