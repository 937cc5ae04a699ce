# `site close` succeeded before the shard had the `close` entry

**Found by.** An independent tester (a model).

**How it showed.** The command exited with 0 while the gate could not reach the shard. After the gate was shut down, every merge deferred the site.

**Cause.** It waited only for the receipts of releases.

**Fix.** It waits for a receipt of the whole verified log.

**Test.** `tests/unit/audit/test_closure.py`.

**Cost.** The command exits with 75 while the gate cannot deliver.
