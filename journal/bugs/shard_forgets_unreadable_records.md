# A shard forgot records that were briefly unreadable

**Found by.** An independent tester (a model).

**How it showed.** One page of `mirrors.log` was unreadable on each replica during one merge. After the error had passed, and after a restart, the mirror had 4 of its
10 receipted entries. Only a running gate could refill it. 0.3.0 keeps them.

**Cause.** The replay skips an unreadable record and the site's later ones. That result was saved in `derived.sqlite`, and nothing read the record again.

**Fix.** A replica rebuilds its derived state when a skipped record is intact again. It checks at each start, and whenever the scrub passes the record.

**Test.** `test_records_that_are_briefly_unreadable_on_every_member_are_served_again`.

**Cost.** One more rebuild. While the page is unreadable on every replica, and until that check, the shard serves the shorter mirror, and merges defer the site as `behind`.
