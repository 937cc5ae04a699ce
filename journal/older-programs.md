# Programs of 0.3.0 and older no longer interoperate

**Problem.** Each release kept a fallback for every earlier one. The fallbacks had three known bugs of their own, and the tests of mixed versions
covered only one older release at a time.

**Decision.** A group upgrades from 0.4.0 only. Code stays if stored data needs it, or if a program of 0.4.0 calls it.

| Removed | It existed for |
| --- | --- |
| Two ways to transfer leadership around a broken path, and the header `egressgate-overdue-member` | Replicas of 0.2.0, which relay nothing |
| The replicated setting `paused-attempts/1` | Releasers that state no policy version. Their totals now get 426 |
| The owner's probe of every service before a 256th roster | Services that read only 256 links |
| Fallbacks after a 404, in the owner's, operator's, auditor's and releaser's clients | Servers without those endpoints |
| `/v1/site-status` and `/v1/features` | Operators of 0.2.0 |
| The check that a slow leader's successor is upgraded; peers that report no disk usage | Replicas of 0.3.0 |

That deleted about 530 lines of the product and added 93. The tests lost about 360 lines. A stored `paused-attempts/1` is never read.

`/v1/long-chains` stays, because an owner of 0.4.0 probes it. `/v1/mirrored-logs` stays, because it is a documented view of `/v1/site-logs` in five lines.
A witness still falls back to single queries after a refused batch, because a proxy can refuse one too.
