# A retry without `name` counted twice beside another write

**Found by.** An independent tester (a model).

**How it showed.** A write failed after its upload. Another thread's write started, the retry returned, and the other write then failed or met the seal. The 100 rows counted 200. Six threads that retried random store errors showed a doubled part on 1 of 14 days.

**Cause.** The other write had taken the failed name, so the retry used a new one, and nothing replaced the first part.

**Fix.** While a failed write's part is stored, a write is encoded before it takes a name. A retry that finds its content under a name in use waits for that write. After 60 s it raises `UnavailableError`.

**Test.** `test_retry_counts_once_beside_a_write_that_publishes_nothing` and `test_retry_is_not_confirmed_while_another_write_has_its_name`. The same threads showed no wrong count on 48 days.

**Cost.** A write after a failure looks each failed part up. If one exists, a large part passes through a temporary file. A retry with other bytes does not wait, so it can still count twice beside a write that fails.
