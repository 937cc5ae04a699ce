# A delayed withdrawal reported "no reply"

**Found by** a model that tested the site quota. An independent tester (a model) reproduced it.

**How it showed.** While the shard refused the site, `policy withdraw --timeout 10` logged the withdrawal, but reported "no reply" from every replica.
With a longer timeout it said that the withdrawal was logged, and never named the quota.

**Cause.** The gate waited 5 s for the receipt. The withdrawal raises the policy version, so the client discarded that first 503 and waited another 5 s.

**Fix.** The error includes the reason of the delivery's delay. While it knows one, the gate waits 1 s for each request, and the client retries until its timeout.
If the withdrawal is the first delivery to fail, the first wait is still 5 s.

**Test.** `test_undelivered_withdrawal_reports_a_known_delay_within_two_seconds`.

**Cost.** More frequent retries during such a delay. Speed: not measured.
