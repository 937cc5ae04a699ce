# Replacing two lost replicas left the gate unable to sign

**Found by.** An independent tester (a model).

**How it showed.** The first replacement timed out. The second advised `roster cancel`, and after that no majority of keys remained.

**Cause.** A handover needs a majority of the old keys, and nothing checked that it would remain.

**Fix.** A replacement is refused, before it changes anything, if unfinished ones would leave too few old keys. The message gives the order that works: start the second member from the administrator's copy, and finish the first replacement.

**Test.** `test_second_replacement_is_refused_while_the_first_needs_its_key` in `tests/integration/test_interrupted_commands.py`.

**Cost.** None.
