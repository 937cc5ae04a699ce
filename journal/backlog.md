# A backlog ends with its period

**Problem.** An independent tester (a model) stopped `releaser serve` for two days across the end of a weekly period. The last two days of every later period were then refused.
A period has one run for each day, so the two days that were caught up took the runs of its last two, which were in turn charged to the next period.

**Rule.** A period's own days are those whose first send time is in it. The scheduler sends an earlier day only if every query that the ledger would admit for the own days is still admitted afterwards.
`sending/catch_up.py` finds that out by charging two copies of the ledger, so weekly queries, the byte cap and the lifetime cap need no arithmetic of their own.
The day is reported as waiting, and later as expired, and `release` can still send it. A partial day waits for the next period only if that passes the same test.

| Rejected | Reason |
| --- | --- |
| Never catching up across periods | It wastes the spare runs of a site with a higher `runs_per_period` |
| Reserving nothing for an own day without a directory | Its files may arrive late, and whether a directory exists can depend on one unit |
| More runs by default | Every release would have more noise, and a longer outage would still never end |
