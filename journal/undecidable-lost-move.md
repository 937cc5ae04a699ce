# A move that only the new shard holds

| History | The lifetime spend should count |
| --- | --- |
| Backup. The vendor proposes shard 1, and then shard 0 again. The gate, the witnesses, shard 0, the model log and the archive are restored | Nothing more |
| The same, but between the proposals the site moves and releases, and no audit runs on the owner's machine | That release |

The site and every service whose address it has hold the same bytes in both. Only shard 1 differs, and nothing tells the site that it exists.
A further record of the move, or a list of the vendor's shards at the model log, would be restored too. Forfeiting a period at every recovery would also charge each healthy site.

So a recovery assumes that [some source](lost-moves.md) names each shard that the site has used. The security page's "Limits" states this. A vendor that knows better proposes that shard again,
and the next `gate recover` reads it. The `admin` oracle excuses the spend only if no such source remains (`spend_check.py`). Seed 5205272 is that case.

An independent reviewer (a model) agrees for these two histories. The argument does not cover a model log that is only unreachable, or an owner's machine without the auditor's settings. `gate recover` detects both, and exits with 75.

**0.6.0 decides it.** The vendor's `operator.toml` is not restored with the model log, so [`model recover` asks every shard in it](bugs/recovery_omits_move_that_no_source_names.md).
