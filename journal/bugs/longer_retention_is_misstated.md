# A longer retention was stated for earlier windows too

**Found by** an independent tester (a model).

**How it showed.** After `set-retention --days 3`, `--days 30` and `policy show` promised 30 days for earlier payloads, which keep 3.

**Cause.** The confirmation had one sentence for both directions, and `policy show` printed only the newest rule.

**Fix.** The confirmation names the exception, and `policy show` prints every rule.

**Test.** `test_end_of_retention_takes_no_delivery_back`.

**Cost.** None.
