# A recovery attributed the owner's rosters to the mirror

**Found by.** An independent tester (a model).

**How it showed.** `gate recover` was the first to read the mirror, after a shard outage or a rotation of the replica keys.
If the mirror lacked a witnessed roster, the successor named the mirror's size instead of the witnesses', and the audit was `violated`, as in 0.3.0.
If only the owner's archive had a roster, a complete refill still started a successor and forfeited the period, which 0.3.0 did not.

**Cause.** The mirror's report holds the chain with which its head was requested. Each link that the log lacked counted as a difference
from the mirror, which no refill could remove.

**Fix.** Up to the log's generation, only the mirror's checkpoint is compared. It covers every roster that the mirror holds.

**Test.** `test_successor_names_the_witnessed_checkpoint_if_the_mirror_lacks_a_roster` and `test_roster_that_only_the_archive_has_causes_no_successor`.

**Cost.** None.
