# A blocked token exchange stopped a witness's catch-up

**Found by.** An independent tester (a model).

**How it showed.** A proxy closed the connection for `/v1/fencing-tokens`, a path that 0.3.0 lacks. An emptied witness kept answering 503, and with another witness down a release was still pending after 30 s.
Version 0.3.0 delivered it, and so did this one if the proxy answered 403.

**Cause.** [The exchange before a catch-up](k28c_disk_destroyed_leaves_two_copies.md) ignored an error status, but a failed connection failed the catch-up.

**Fix.** The exchange follows the peer's response, before that is used, and a failed connection is ignored too. In that order, a peer that is just starting cannot miss the exchange and still answer the query.
A proxy that holds the request without any reply still blocks the catch-up; that was not run.

**Test.** `test_catch_up_passes_a_proxy_that_resets_token_exchanges` in `tests/integration/test_unfenced_move.py`.

**Cost.** An old copy cosigns until its next exchange if this one fails with every peer that has just answered it.
