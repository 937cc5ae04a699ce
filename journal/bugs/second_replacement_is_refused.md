# The second of two replacements is refused

**Found by.** An independent tester (a model).

**How it showed.** Two of five replicas were lost, and a third had rebooted. The first `roster replace-replica` timed out, and the second was refused because the first was unfinished.

**Cause.** Without a verified majority, a quorum needs every member, so both new replicas must run before either roster can be logged. The directory kept only one unfinished change.

**Fix.** Unfinished replacements of different members wait behind each other in `pending-change.json`, and each is resumed with the keys that it wrote, in any order. Other changes are refused until all are logged.
One roster for both was rejected, because it would use the first one's keys without `--resume`, and a restored file may hold leaked keys.

**Test.** `test_two_replacements_restore_a_quorum_of_five_replicas` in `tests/integration/test_roster_changes.py` fails without the fix.

**Cost.** The file has a new optional field, `queued_changes`. A command line of 0.5.0 ignores it.
