# Judging a past night

`fleet status` asked the mirror's present ledger. So a new query made every earlier night `partial`, a pause made every earlier gap `paused`, and
withdrawn days and days before the site joined were `missing`.

| Option | Cost |
| --- | --- |
| An index of policy changes in the shard's derived state | Work in every delivery, and a replay of each replica's whole log at the upgrade |
| Let the operator read the leaves | Payloads cross the network, and receipt times are not in the leaves |
| Replay each site's log up to that night | Exact, but the time grows with the history of every site |
| Look at the first entry after the night | Chosen |

If there is no such entry, the present ledger is that night's, which covers every morning check. If it is a release, the site was not paused, closed
or out of budget, and the release names the plan. Only another kind of entry needs a replay, and only for a site that did not deliver. The entry is
found by an exponential search from the log's end, and the shard serves other requests between any two records.

The alert cannot use a fixed hour, because each site sets its own send time. It counts from the site's previous delivery, and reads leaves only for
a site that is overdue or lacks two windows, so midnight does not start a scan of the whole fleet.

## Which policy judges a window, and when a site is overdue

`fleet status` reads the mirrors for one window of the last 366 days, by default yesterday's. It judges the window by the plan of its releases, and
otherwise by the policy at the end of its *night*, the UTC day after it. So a later plan, pause or budget does not change a past night.
If that policy has `lookback_days = 0`, a refusal is judged at the end of the window itself.

The alert `EgressgateSitesMissing` needs no command. Each shard counts the sites for which yesterday is `missing`, once their last delivery is 26 hours
old or the day before is `missing` too.
