# A successor raised epsilon from 1 back to 8

**Found by.** An independent tester (a model).

**How it showed.** `set-budget` from epsilon 8 a quarter to 1 a month timed out while witnesses were down, and `policy show` later confirmed it. After the gate and its shard lost their disks, the successor had epsilon 8. Version 0.3.0 keeps 1.

**Cause.** If an unacknowledged budget relaxed any field, [the successor restored the whole earlier budget](successor_applies_abandoned_command.md), including the fields that had become stricter.

**Fix.** `owner/unacknowledged.py` takes the stricter value of each field, of the lifetime cap too. `gate recover` names the commands that it restricts.

**Test.** `test_successors_take_the_stricter_value_of_each_budget_field` in `tests/unit/owner/test_unacknowledged.py`. The case of a shorter period in `test_successor_omits_only_an_unacknowledged_relaxation` required this bug, because it also lowered epsilon; it now changes only the period.

**Cost.** The result can be stricter than both budgets. The output of `gate recover` has one more field, `unacknowledged_commands`.

An independent tester (a model) agreed that the changed test is as strict: the former case expected epsilon 8 after a command that set 7, and every case now also checks the period length.
