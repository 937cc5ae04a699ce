# A release left while the site's clocks were two days behind the witnesses'

**Found by.** An independent tester (a model).

**How it showed.** The site's machines stood still while a quarter ended. The next release was charged to the ended quarter and left in the new one, in which 150% of the cap then left.

**Cause.** The leader extrapolated the last agreed time for up to two hours, and noticed only a step of its own wall clock. A suspension causes none.

**Fix.** A releaser sends totals only within 2 s of a roster proof, and each witness's report in that proof has a fresh timestamp. Unless a witness quorum confirms the estimate there, the leader discards it, and admits nothing before a round of cosignatures agrees.

Rejected, without building them:

- Holding back the checkpoint leaves the charge in the ended quarter, so the release would only exceed the cap later. It would also hold back the owner's commands.
- A shorter lifetime of the estimate is measured by the clock that stood still.
- A round before every admission doubles the witnesses' cosigning, and adds a round trip to each release.

A suspension after the proof delays a release that was charged in time, as an outage of the shard does. A client of the HTTP API that omits the documented proof gets no check.

**Test.** `test_nothing_is_charged_after_the_witnesses_clocks_leave_the_sites`. `test_confirmed_time_needs_no_further_round` covers the cost.

**Cost.** One signature check for each report. One more round if the first quorum of reports has a wrong clock or needs a standard witness, which sends no report.

The open script `closed_site_fails_check_stop_for_good` starts a witness on another clock, and ended with a release that needed that witness. That release now waits, so the copy in `tests/open_bugs` ends at the verdict that it judges. That has had no independent review.
