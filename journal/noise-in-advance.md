# Noise in advance, for an announced release only

Version 0.7.0 replaced this with [the release pipeline](release-pipeline.md).

**Problem.** With OpenDP, a release of 61,440 values took 1.6 s, nearly all of it in the draw, while the leader had been idle during the read.

| Option | Outcome |
| --- | --- |
| A standing pool, refilled at idle | Rejected in [fleet-night.md](fleet-night.md): a memory image from any time of day would undo the night's noise |
| Start the draw at `/v1/plan` | No new endpoint, but auditors and dry runs call it too, and `releaser serve` reads long before it sends |
| A ticket that the release must present | A client that restarts would lose its draw, and each new ticket would cost a new one |
| One reservation for each leader, by query | Chosen |

**The reservation is not tied to a window or a client.** Noise is independent of both. So a repeated announcement finds its draw already there,
which bounds memory and CPU time without a rate limit. The window only keeps the leader from drawing for a key that is released or refused.

**Any owner command drops it,** not only a new plan or budget. One comparison of the command sequence covers every case, and commands are rare.
The release still compares each draw's charge, and so its sigma and size, with the one that the ledger admitted.

**`releaser serve` announces from a task of its own.** The obvious place is after the read. But a read that ends shortly before the send time
would leave part of the draw after it, and the release's time would then depend on the rows. It announces one day; the further days
of a catch-up are drawn on demand.

**A batch has at most 65,536 values,** because a worker thread cannot be cancelled. A release that arrives during a batch waits for it, and draws
what is still queued itself.
