# One site could fill its shard's disks

**Found by** a model that fixed `delivery_stalls_shard`.

**How it showed.** In the simulator, one site delivered valid commands until the disks were full. Another site's delivery then failed.

**Cause.** A site's share limited its rate, and nothing limited its total.

**Fix.** The replica that takes a delivery refuses a site that stores 32 GiB, or over eight times the disk's free space. Neither bound suffices alone. A site that moves with five years of
the largest plan delivers 15 GiB at once, so a fixed quota must exceed a small disk. The free space is only that of one replica, and the peers must copy what it accepts, or they
could never finish catching up. An allowance for each day was rejected, because a site chooses its entries' times.

A refused delivery may hold a withdrawal, so the shard names the site in `/v1/site-logs`, and merges defer it. A replica forgets a refusal for lack of space when it restarts,
until the gate's next retry. Only the vendor's witnesses cover that interval, as after any outage of a shard, and `policy withdraw` has exited with 75.
On real processes, with only the site's own witnesses, that command exited with 75 on each of three runs. With the gate then down and the shard restarted, a merge used the releases, and warned that the site was unchecked.

**Test.** `test_valid_log_of_one_site_leaves_disk_space_for_another`, whose simulated disks now report their capacity, and `tests/unit/shard/test_quota.py`.

On real processes with disks of 16 MiB, a site was refused at 13.8 MiB, and the other site delivered and was merged.

**Cost.** One `fstatvfs` for each delivery; not measured. An honest site waits once the disk has less than an eighth of its log's size free, and not only when the disk is full.
Several sites together can still take most of a disk that is smaller than their quotas. A derived row has one more field, which 0.3.0 ignores.

**Review.** An independent tester (a model) agreed that the changed test is as strict as before. Its disks grew from 64 to 128 KiB. It passes at both sizes,
and fails at both without the quota. Only the larger size also fails without the ratio to the free space. [Unequal disks](one_site_fills_smaller_disks.md) needed another fix.
Four sites left 0.2 MiB of three disks of 16 MiB: every replica kept running, a fifth site was refused, and the merge exited with 75.

**Several sites.** Each took eight ninths of what was free, so six left nothing for a seventh or for a merge. Fixed ratios of 1 and 1/8 in the disk's last eighth failed too, because the rest still shrinks geometrically.
A ratio of 1/n for n sites does not: they leave (1 + 1/n)^-n of it, which is over 1/e. Applied to the whole last ninth, it would refuse ordinary sites as soon as one site is large.
So the first half of that ninth admits every site below the average, and the second half has the ratio 1/n. The cost is that a fleet of equal sites stops between 89% and 94% of the disk.
`tests/unit/shard/test_disk_shares.py` covers entries and files. Sites that join later are [undecidable](../undecidable-later-sites.md).
