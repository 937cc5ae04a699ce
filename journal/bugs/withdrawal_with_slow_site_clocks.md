# A withdrawal under slow site clocks withdrew nothing

**Found by.** An independent tester (a model).

**How it showed.** With the replicas 8 hours slow, `policy withdraw` of today's window exited with 0. That window later left and was merged.

**Cause.** Without an agreed time, the entry repeated the previous entry's time. The gate then inferred the date from the replicas' own
timestamps, and cut the range there in silence.

**Fix.** A withdrawal whose range passes the log's date needs an agreed time, and its entry gets one that is later than the previous
entry's. The entry alone then fixes the range, also for replicas of 0.3.0. A future date is rejected, and the command reports the range.

Two designs were rejected on paper. If the owner signed today's date, a signature from an offline key would expire at midnight. If every
withdrawal needed an agreed time, a wrong clock would keep an owner from stopping a merge; so a range up to the log's date, which covers
every logged release, still commits at once.

**Test.** `unit/gate/test_withdrawals.py`: `test_open_range_waits_for_an_agreed_date_but_a_closed_range_does_not`,
`test_future_window_is_rejected_and_not_shortened`. An independent tester (a model) agreed that the rewritten clock tests are as strict for
new withdrawals. They no longer covered those that 0.3.0 stored, so the two former tests are back as `test_undated_withdrawal_under_*`.

**Cost.** While the clocks disagree, an open range exits with 75 and names a `--to` that works. It takes one more round of cosignatures (not
measured), and may advance log time by 1 s. No format changed.
