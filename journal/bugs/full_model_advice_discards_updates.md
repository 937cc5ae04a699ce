# The advice for a full model discarded every pending update

**Found by.** An independent tester (a model).

**How it showed.** The error advised `model init`. An init has no ancestor, so the repeated merge excluded every update as `stale`.

**Cause.** No other command could remove a tensor.

**Fix.** The other sites are [merged](one_sites_wide_plan_stops_fleet_merge.md), and the advice is `model publish --drop-tensor`, whose version keeps its ancestors. A fix without that option would leave the deferred site only the init.

**Test.** `test_dropping_a_tensor_makes_room_and_keeps_pending_updates` in `tests/unit/aggregator/test_final_deferrals.py`.

**Cost.** One more option.
