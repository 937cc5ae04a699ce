# A gate uploaded a refused delivery several times a second

**Found by.** An independent tester (a model).

**How it showed.** One release of 0.5 MiB over the quota caused 125 MB of traffic in 30 s.

**Cause.** The refusal is a 503, so the gate tried every replica with the backoff for an outage: 0.5 s, and later 5 s.

**Fix.** The gate recognises the refusal, and pauses for 1 s, doubling to 60 s, as after a 413. A new entry ends the pause.
`Retry-After` would also slow gates of 0.3.0, but gates replace such a reply's reason, and pause their reads of the mirror too. So a gate of 0.3.0 still retries quickly.

**Test.** `test_refused_range_is_sent_once_a_minute_until_the_quota_is_raised`. The script now measures 5 MB.

**Cost.** A delivery can wait about a minute after the vendor's remedy, and a restarted replica takes as long to refuse the site again.
