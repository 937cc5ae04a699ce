# A deferral made a site's updates stale

**Found by.** An independent tester (a model).

**How it showed.** A merge directly after a shard's restore deferred a site whose updates were at `max_staleness`. The next merge excluded them for good.

**Cause.** Every merge counted toward staleness. Only `--max-input-bytes` guarded against that.

**Fix.** Under merge algorithm 5, the merges that have deferred a site since it was last read whole do not count. They are known from the merge reports, and a lost report counts as a deferral of every site. The guard of `--max-input-bytes` is gone.

| Option | Outcome |
| --- | --- |
| Exit with 75 instead of deferring | One site could stop every merge |
| Count only the merges before the release's entry time | It compares the clocks of two logs, which may differ by 300 s |
| Record deferrals in the version | A new format, which model log replicas of 0.5.0 reject during an upgrade |
| Use the reports, and let a recomputation take the outcome from the record | Chosen. `model verify` still checks that each base version is an ancestor, and that no update within `max_staleness` was called stale |

**Test.** `test_deferral_makes_no_update_stale` in `tests/unit/aggregator/test_final_deferrals.py`, for six causes.

**Cost.** A merge reads one report for each merge of the longest present deferral, and one more. `model verify` cannot show that an older update was rightly excused.

**Review.** An independent reviewer (a model) found the rewritten `test_input_limit_defers_no_update_until_it_is_stale` as strict as before, since it requires every deferred update to be used at `max_staleness = 0`, and so are the two assertions of the default algorithm.
