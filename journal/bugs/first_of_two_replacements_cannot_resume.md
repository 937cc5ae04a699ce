# The first of two replacements could not be resumed

**Found by.** An independent tester (a model).

**How it showed.** Two of five replicas were replaced while the shard or the witnesses were down, and both commands exited with 75. `--resume` for the first then exited with 2, and advised a new change, which would revoke the new replica.

**Cause.** The second command queued only replacements that the log lacked. The first was logged, and only lacked its confirmation.

**Fix.** Such a replacement is queued too. It blocks no other change. The refusal beside an unfinished `accept-proposal` also omits `--resume` again, which that command lacks.

**Test.** `test_each_of_two_replacements_resumes_after_an_outage_of_the_shard` in `tests/integration/test_roster_changes.py` fails without the fix.

**Cost.** None.

**Changed check.** `test_two_replacements_restore_a_quorum_of_five_replicas` failed once in CI. It expected a refusal before each resume, but a request that timed out can commit by itself, and the first resume then logs the last roster.
It now expects the refusal while a replacement is unlogged, and also checks the final epoch. An independent reviewer (a model) agreed that the old assertion raced. Its one objection, that each resume's roster went unchecked, is met.
