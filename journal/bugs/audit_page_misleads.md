# The audit page misled in seven ways

**Found by** an independent tester (a model), in Chromium.

| How it showed | Cause | Fix |
| --- | --- | --- |
| "The gate refuses releases", while only the weekly queries exceeded the lifetime cap, and a green page the next day | Only the next full run was tested | `find_weekly_cap` warns from the last Sunday that fits, for each kind of cap, and the forecast counts the daily runs |
| An unconfirmed erasure looked like a stored payload | A `vendor_copy` of null had no text | Each row says held, unconfirmed or erased |
| `audit show 0/12` exited with 2 | It took only an integer | It takes both forms, and the terminal's table shows the page's |
| Searches for `withdrawn` without the model log, or for a weekly window, found nothing | Only negative statuses had a caveat, and `to` was a term | Each usage status has the caveat, and dates can be ranges |
| "Not merged yet" for a removed site, and past retention | `usage` ignored both | `unmergeable`, with the reason that the next version will give, also for a lost payload |
| The shard "removed the payloads" on a new site | The sentence ignored the releases | It says when a statement covers none |
| Cut digests, no signed note in print, and `14.6288-` | Cells that never wrapped, a closed `details`, and one bidirectional run | Wrapped cells, a print rule, and isolation marks |

**Test.** `tests/unit/audit/test_page_states.py` and `tests/simulation/test_audit_page.py`. Each row was an expected failure before the fix.

**Cost.** `usage` has a new value. A withdrawn release no longer matches "not merged yet" on the page.
