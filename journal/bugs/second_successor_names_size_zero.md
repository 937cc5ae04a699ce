# A second successor hid the first one's entries

**Found by.** An independent tester (a model).

**How it showed.** Gate and shard were restored twice from one backup. The second successor ended the first at size 0, so a new auditor saw no loss, and an old one a violation.

**Cause.** The gate asked the witnesses only for its own generation's checkpoint.

**Fix.** As in [recover_after_two_moves](recover_after_two_moves.md): the witnesses are asked for the newest chain's generation. The count of lost entries no longer subtracts the size of another generation.

**Test.** `test_second_successor_names_the_last_checkpoint_of_the_first` in `tests/unit/gate/test_owner_recovery.py`.

**Cost.** None beyond that fix.
