# A move removed a `delivered_at` that the auditor had shown

**Found by.** An independent tester (a model).

**How it showed.** The site accepted a move during a witness outage, or while the former shard's clock was ahead. The last releases before it lost their times.

**Cause.** A receipt that is later than a move's entry dates nothing, and such an entry can have its predecessor's time. The auditor stored no time that a receipt alone showed.

**Fix.** It also stores the time if the receipt is later than the log's last entry, since only then can a later move seem to precede it, and it always shows a stored time.
Dating every release within 300 s of its entry was tried, and failed `test_former_shard_does_not_date_releases_after_the_move`.

**Test.** `unit/audit/test_release_states.py`: `test_move_takes_no_delivery_time_back`. It failed without the fix.

**Cost.** About one more integer for each release in the state directory. A new auditor still shows no time for those releases.
