# The first of two replacements could not be resumed

**Found by.** An independent tester (a model).

**How it showed.** Two of five replicas were replaced while the shard or the witnesses were down, and both commands exited with 75. `--resume` for the first then exited with 2, and advised a new change, which would revoke the new replica.

**Cause.** The second command queued only replacements that the log lacked. The first was logged, and only lacked its confirmation.

**Fix.** Such a replacement is queued too. It blocks no other change. The refusal beside an unfinished `accept-proposal` also omits `--resume` again, which that command lacks.

**Test.** `test_each_of_two_replacements_resumes_after_an_outage_of_the_shard` in `tests/integration/test_roster_changes.py` fails without the fix.

**Cost.** None.
