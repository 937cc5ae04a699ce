# A report answers the question that was asked

Independent testers (models) found reports that were true of another question than the user's. Each was reproduced in a test before its fix.

| Question | Former answer | Now |
| --- | --- | --- |
| What left in this quarter? | "When never", because `--since` compares windows | `--sent-since` and `--sent-until`. A selection of windows says how many other releases left on its days |
| Has this weekly site delivered? | `delivered`, for 0 of 0 releases on any day but Monday | The state of its last Sunday. With daily queries too, `late_queries` |
| Is a site overdue? | A weekly site counted on Monday before its send time, and never afterwards | From the end of Monday, until that week or the next arrives |
| When did a moved site's window arrive? | At the move | The new shard gives no time for a release that was logged under another shard's roster, and the command asks the former shard |
| When do the daily queries stop? | No date, and no warning once the weekly ones were refused | `daily_exhausted_on`. The warning covers the next Sunday and the last one |
| The page's search for a date, `erased`, a label or `model version 2` | No release | A date that is no window is a delivery's day. A word finds each status that does not negate it. A label is a version, unless it means something else too |

**Choices.**

- A release without a delivery time is selected for every range in which it may have left: from its entry, until a version merged it. Omitting it would let a lost journal improve the answer.
- A new state such as `not-due` was rejected: it is true, but hides the missed week just as well, and scripts that expect `delivered` would alert on six days of seven.
- The command asks for the Sunday in a second request, so the shard's reply has no new field, and an operator's command of 0.6.0 still reads it.
- The metric does not take a weekly site's send time from its last receipt, as it does for a daily one. One early manual release would then make the next week overdue.

**What failed.** I first scrolled the phone's chart to its newest period. The test passed, but a screenshot showed that the percent axis and the cap's label had scrolled away. A phone now gets a chart of its own width, with the newest four periods. The report of `model version 2` looked like a command, and was a search.
