# A lifetime cap, and the activation of its format

## The problem

Epsilon 8 a quarter is 18 a year, and 111 with weekly periods, without any bound. A cap must be enforced by the ledger, so that shards and
audits replay it, and released readers reject any command that they do not know.

## Options

These were compared by their failure cases. Only the chosen ones were built.

| Question | Option | Result |
| --- | --- | --- |
| How is it encoded? | A field of `set-budget` | Rejected: a budget can wait for the next period, and a cap must not. Released clients also decode the budget strictly. |
| | A command of its own, valid after `activate-format` 2 | Chosen. Released readers stop at the activation with "upgrade needed". |
| Who asks the shard whether it reads format 2? | The gate | Rejected: the request would be in the send journal. A released auditor knows no such path, and would store an `unjustified-send` for good, even if the activation was refused. |
| | The owner's command, with the auditor's key | Chosen. It asks every member, because followers replay too. A released shard's 404 is unsigned, so it is recognised by its status. Forging it can only refuse an activation. |
| How does a successor learn the spend? | Replay reads the predecessor | Rejected: a ledger sees one log, and the predecessor's end is what was lost. |
| | The owner states it in the command | Chosen. The owner could raise the cap anyway, so an audit that counts more only warns. |

The first cap of a log that is already a successor takes the earlier spend from an audit, because the gate may hold none of its
predecessors. If a recovery finds no period at all, nothing dates the start of the spending. An audit then reports a lower bound, which
would be unsafe as a charge, so the whole cap counts as spent.
