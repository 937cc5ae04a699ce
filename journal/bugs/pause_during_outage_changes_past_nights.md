# A pause was dated days early

**Found by.** An independent tester (a model).

**How it showed.** A pause after five days without witnesses got the time of the last release, and `fleet status` changed `missing` nights
to `paused`.

**Cause.** Any command without an agreed time repeated the previous entry's.

**Fix.** Without witnesses or a recent agreement, a command waits; the stop holds a pause meanwhile. If the witnesses answer and the clocks
disagree, it gets the latest time in the open period that both quorums have reached. The replicas' time alone was rejected, because log time
can never go back.

**Test.** `unit/gate/test_log_time.py`: `test_pause_during_a_witness_outage_is_not_backdated`,
`test_command_under_fast_site_clocks_has_the_time_of_the_witnesses`.

**Cost.** After twice the recheck interval without witnesses, a command that exits with 75 is no longer committed, and must be repeated.
That includes a withdrawal behind a held pause. A pause is dated when it is logged, which can be later than its stop.
