# A repeated release gave no warning after its retention

**Found by** an independent tester (a model).

**How it showed.** A release's retention ended while the shard was unreachable, so its payload never left. A repeated `release` said `delivered`, without the warning.

**Cause.** The gate judged the retention at the time of its last entry.

**Fix.** It uses the agreed time, or else its own clock.

**Test.** `test_repeated_release_warns_once_its_retention_has_ended` fails without the fix.

**Cost.** None.
