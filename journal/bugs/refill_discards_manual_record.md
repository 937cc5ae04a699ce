# A refill of the gate discarded the record of a manual release

**Found by.** An independent tester (a model).

**How it showed.** `release` exited with 0, a file with 100 units arrived, and `gate recover` refilled the gate before `releaser serve` had checked the day. No alert followed.

**Cause.** A regression of [an earlier fix](pending_manual_release_is_not_recorded.md). The scheduler asks the gate which recorded attempt it committed.
Attempt IDs stay in the site, so a gate that is refilled from its shard has none, and calls every attempt a duplicate.

**Fix.** A run that gets a logged release that is no duplicate adds the index and payload digest of its first one to its record. The record also counts if
those are of the day's first release. A flag would not do: two runs of different queries would both have it, and so would a run whose undelivered release was lost with the gate's disks.

**Still open.** A run that ends as `pending`, or is killed, has no such release in its record. If the gate is refilled before the scheduler checks the day, the run counts as
[one from another host](late_part_after_manual_release.md). Neither the gate nor the record then shows which run was committed.

**Test.** `test_late_file_is_reported_after_a_manual_release_and_a_refill`, whose case without a reply is an expected failure, and
`test_day_is_compared_with_the_first_of_two_manual_releases_of_different_queries`. Both alter the gate's replies; the tester's script, which refills a real gate, passes too.

**Cost.** Version 3 of `manual-days-SITE.json`, and a second synced write of it after the reply. Not measured.
