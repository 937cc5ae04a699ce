# `set-witnesses` failed with an empty archive

**Found by.** An independent tester (a model).

**How it showed.** The owner's archive was lost, and `roster set-witnesses` exited with 2 because it could not read `rosters.json`. Version 0.3.0 exits with 0.

**Cause.** [The check of the new keys](unusable_roster_stops_releases.md) read the archived chain before anything had asked the log.

**Fix.** Without an archived chain, it fetches the log's.

**Test.** `test_witnesses_change_without_archived_rosters` in `tests/integration/test_deployment_changes.py`.

**Cost.** None.
