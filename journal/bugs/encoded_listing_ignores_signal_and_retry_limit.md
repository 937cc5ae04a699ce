# A URL-encoded listing ignored signals and the retry limit

**Found by.** An independent tester (a model). No release had this bug.

**How it showed.** A day had a control character in a key. If the store stalled its listing, `release` took 63 s to exit after SIGINT, and `releaser serve` as long after SIGTERM,
against 0.1 s for another day. 503 replies for 5 s refused the day, although `retry_limit_seconds` was 30.

**Cause.** [An attempt to read such keys](control_character_in_partition_holds_day.md), `24770c2f`, listed the day with a second HTTP client. That blocked outside `ClientCalls`, and made four fixed attempts.

**Fix.** `265f6b47` undid the attempt.

**Test.** None of its own, because the code is gone. `test_partition_value_with_a_control_character_is_read` is expected to fail again.

**Cost.** Such a key holds its day back, as before the attempt.
