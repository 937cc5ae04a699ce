# The scheduled releaser takes its state from the ledger

**Problem.** Reading takes from a millisecond to minutes, so sending when it ends tells the outside how large the table
is. The releaser must also catch up after downtime without repeating work.

| Question | Options | Choice |
| --- | --- | --- |
| When to send | After reading; after a random delay, which only blurs the size; at a fixed time | A fixed time. Reading starts half a retry interval earlier. An overrun waits for the next fixed time, so it shows only that reading took over 30 minutes or that the marker was late |
| Which days are done | A state file, which a restore can make stale; the gate's ledger | The ledger. It also says whether a day would be refused, so a paused site does not reread its files every hour |
| When a day is done | When every query is released; when any is | Any. With "every", approving a plan with one new query would spend it on each day of the catch-up range |
| How far to catch up | The owner's 35-day look-back; 7 days | 7. Old days are charged to the open period, so a first start on an archive would spend 38% of a quarter at once |
| A marker with no files | Skip the day; release an empty table | Release, because a gap would reveal the empty day |

The cost of "any": a day that ran out of budget halfway, or that an operator released with `--query`, is not completed
later.

## No row decides whether a day leaves

One cell such as `5%` made a day unreadable, and the vendor saw `missing` instead of `delivered`. The scheduler now reads
with `is_unattended`, so such causes are counted, and it had to report them without becoming a second channel.

| Question | Options | Choice |
| --- | --- | --- |
| Where exact counts go | The log; the metrics | The metrics. Logs get attached to support tickets, so they keep names and causes only |
| When to report | At the send time, as before; right after reading | After reading. Logging just before the request made its time depend on the rows, and an early alert leaves the owner the lead time to pause |
| A day that is read again | Count it again; remember its diagnostics | Remember them in memory. A gate outage would otherwise multiply the counts |
| An exception that is not ours | End the process, as before; hold back that day | Hold it back. A restart meets the same oldest day first, so one day would block all the others |
| Readiness before the first attempt | Ready; not ready for up to an hour; a check of the gate and the directory | The check, which SIGHUP repeats |
| Alerts for nulls and unlisted categories | Alert; count only | Count only. Clean data has both every day, and a query with nothing else gives a warning |

A withdrawn day is remembered in memory only. After a restart it is read and offered once more, and the gate refuses it again.

## The timeline of an attempt, and the records of sent days

The day is listed again 5 s before the send time, or earlier by twice the time that listing takes, and once more if the owner has
signed a command meanwhile. The refresh precedes that listing by 5 s and twice the time that reading took. `egressgate release` has no such delay.
With a `unit_register`, it reads its files again if the owner signs a command before its totals are committed.

Digests of each sent day's file names, sizes and versions are in `sent-days-SITE.json`, beside `tls.ca_file` or in `--state-directory`.
Without that file, a change that happened while the process was stopped is not reported, and a query that a new plan added is reported as missing.
With a `[schedule]` table, `egressgate release` records its files in `manual-days-SITE.json`, beside `tls.ca_file`, before it sends their totals.
Once the day's first release is logged, `releaser serve` asks the gate which run made it, and compares the day with that run's files.
A refilled gate does not know, so a run that gets a `logged` or `delivered` reply adds its release to the record. Without such a record,
a day that was released by hand is compared with its listing at the next attempt. A file in that listing is reported if the manifest lacks it, or if it was modified more than 300 s
after its release.

A changed register, or a new change time alone, makes the refresh read the day again, and the day is sent on time. After the refresh, a new change time drops the totals.
