# The retry of a failed write without `name` counted twice

**Found by** an independent tester (a model).

**How it showed.** A write published its part, and then raised an error, as after a lost reply or a failed sync. Its retry published the rows under a new random name.

**Cause.** Nothing connected the two calls.

**Fix.** The process keeps the name of each failed write, and the next unnamed write to that table takes it, even from another `OutcomeWriter`. If that is not the retry, it replaces only unconfirmed rows,
and the retry adds them once. A forked process starts without names.

**Still open.** An agent that dies after a write and repeats it. No fix is possible without `name` or `row_id_column`: the calls and the bytes are those of two real outcomes that are equal.
Naming a part after its content would drop the second of those.

**Test.** `test_retry_of_a_failed_write_without_a_name_counts_once`. `test_repetition_of_a_confirmed_write_without_a_name_counts_once` is expected to fail.

**Cost.** The rows of a failed write that is never retried may be replaced. Their outcome was unknown anyway.

**Closed in 0.7.0** for default settings: such a day waits for a declaration. See [the producer's check](../producer-checks.md).
