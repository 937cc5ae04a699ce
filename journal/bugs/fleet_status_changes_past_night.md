# A past `out-of-budget` became `partial`

**Found by** an independent tester (a model).

**How it showed.** A lifetime cap admitted a cheap query and refused a costly one. The next night's release changed the first night's state.

**Cause.** To avoid a replay, the shard took any release after the night as proof that the ledger had admitted every query.

**Fix.** That shortcut now needs a release of each missing query before any other entry, and a window that no recovery closed. Otherwise the shard replays the log.

**Test.** `test_later_release_of_a_cheaper_query_keeps_a_night_out_of_budget`.

**Cost.** An old partial window needs a replay more often; not measured.
