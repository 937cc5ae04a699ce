# `release` and `fleet status` said `delivered` for a payload that never left

**Found by** an independent tester (a model).

**How it showed.** A release was erased, or passed its retention, while the shard was down. A repeated `release` and `fleet status` then said `delivered`. After a refill of the gate, a release that was delivered and then erased was `lost`.

**Cause.** Both took a receipt for an arrival, although a receipt also passes an erased payload. The gate took an omitted payload for a lost one.

**Fix.** An erased payload is `delivered` only if its arrival precedes the erasure, and otherwise `unconfirmed` or `erased`.

| Who | Evidence |
| --- | --- |
| The gate, for its own release | The order of the receipt and the command in the Raft log. The derived state keeps the log's size at each receipt's commit, so this also covers existing receipts. The next entry's time bounds a file's arrival |
| The gate after a refill, and the shard | For a small payload, the time and size of its first receipt. For a file, none |

A replicated list of omitted payloads was rejected unbuilt: it says nothing of existing receipts, nor of those that a leader of 0.5.0 commits.

**Test.** `test_erased_payload_is_delivered_only_if_its_receipt_came_first`, and three in `test_erasure_commands.py`. One was an expected failure, one pinned `lost`, and one expected a warning for a delivered payload.

**Cost.** Two new values, which older programs get as `lost` and `withdrawn`. `fleet status` shows every erased file as `erased`, and replays a site's log up to an erased window. A reply for a file reads one more row of the derived state.
