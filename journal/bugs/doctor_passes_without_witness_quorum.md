# `site doctor` passed without a witness quorum

**Found by.** An independent tester (a model).

**How it showed.** Two witnesses answered with new keys. Releases stayed pending, and every check was `ok`.

**Cause.** `/v1/delivery` reported only failures at the shard.

**Fix.** It also reports why checkpoints are delayed.

**Test.** `unit/gate/test_log_time.py`: `test_delivery_state_reports_a_missing_witness_quorum`.

**Cost.** None.
