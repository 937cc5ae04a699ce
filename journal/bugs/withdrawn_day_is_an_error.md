# A withdrawn day failed `/readyz`

**Found by.** An independent tester (a model).

**How it showed.** The owner withdrew a day and deleted its part. The day was held back at each attempt.

**Cause.** The scheduler learnt of a withdrawal only from the reply to its totals.

**Fix.** It asks the gate before it touches a day, and again if a waiting day fails.

**Test.** `test_withdrawn_day_whose_part_is_deleted_is_no_error`.

**Cost.** One request to the gate for each unreleased due day, before reading.

**Changed test.** An independent tester (a model) agreed that `test_withdrawn_day_is_not_offered_and_is_no_error` is stricter, since it
allows one request with totals instead of two.
