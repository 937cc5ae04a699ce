# A malformed header stopped each gate leader in turn

**Found by.** An independent tester (a model).

**How it showed.** A release stated the day of its `egressgate-policy-version` in seconds. The leader exited, and the retry stopped the next one.

**Cause.** The header's pattern allowed 18 digits, and the sequencer converted the day to a date. The OverflowError ended the leader's task.

**Fix.** A day beyond the year 9999 makes the header invalid, and the release is refused before any charge. A seeded fuzzer sends every endpoint
of every role requests with valid credentials and mutated fields and headers. It requires a reply, no internal error and running nodes.

**Test.** `test_only_a_day_that_is_a_valid_date_is_parsed`, and `test_every_endpoint_answers_fuzzed_requests`, which rediscovers the crash without the
fix. It runs in the simulator, so it does not cover HTTP framing, and mutated rosters and commands are not signed again.

**Cost.** None.
