# Lost attempts at a higher budget replaced a later, lower one

**Found by.** An independent tester (a model).

**How it showed.** `set-budget --epsilon 80` timed out three times while the witnesses were down, and a refill dropped those entries. The owner then set epsilon 4, with exit code 0. A later successor had epsilon 80.

**Cause.** The new command replaced only the first archived attempt. The successor treated only the last copy as unknown, and compared it with the second.

**Fix.** Every copy after the last acknowledged command or bootstrap counts as unknown.

**Test.** `test_successors_take_the_stricter_value_of_each_budget_field` in `tests/unit/owner/test_unacknowledged.py`.

**Cost.** A relaxation that timed out must be issued again after a successor, unless a later command was acknowledged.
