# Disk space for sites that have not joined

A shard's disks have 256 units, and its only site asks to store 220. Each new site's first delivery takes 12.

| Case | Afterwards | Right answer |
| --- | --- | --- |
| A | No other site ever joins | Accept: the disk has the space, and the site is within `site_quota_mib` |
| B | The vendor enrols six more sites | Refuse, because they need 72 units |

The shard, the registry and the model log are the same in both cases when the request arrives, and no receipted byte may be deleted later. Whatever fraction a rule holds back, enough later sites exceed it,
and the last one's delivery equals the others'. Only the vendor can declare its plans, and `site_quota_mib` is that declaration.

For the sites that a shard knows, [a rule exists](bugs/one_site_fills_shard_disk.md). A gate delivers its first entries when it starts, so those are all that are running.

An independent reviewer (a model) agrees for sites that are enrolled later. The argument does not cover an enrolled site whose gate has not started, which the registry lists, so `test_disk_shares.py` now has that case too.
The former expected failure would still fail: its small site needed about 5% of a disk of 256 KiB, and the rule promises 2%.
