# A download of over 10 s never finished

**Found by.** An independent tester (a model).

**How it showed.** A model of 24 MiB could not be pulled at 16 Mbit/s, whatever `--timeout` was.

**Cause.** The timeout for a quorum also bounded the transfer.

**Fix.** Models and pages of leaves, receipts, lineage and journals extend their call by twice the time for which their bytes kept moving, up to 900
s. A longer fixed timeout was rejected, because every outage would cost it. That pull now takes 13.4 s.

**Test.** `tests/unit/transport/test_calls.py`: `test_only_progress_extends_the_timeout_of_a_download`,
`test_straggler_whose_download_makes_progress_adds_its_answer`.

**Cost.** Without `--timeout`, a server that keeps sending can hold an audit for 15 minutes in each request.
