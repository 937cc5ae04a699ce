# A recovery ignored the entries that a model version had used

**Found by.** An independent tester (a model).

**How it showed.** The gate, the witnesses and the shard were restored to a time before a merged release, which no audit had seen. `gate recover` called the log complete, and the gate noised that release again.
Every later audit failed with `usage-root`, and every later merge deferred the site.

**Cause.** The recovery read only rosters and proposals from the model log.

**Fix.** If the refill needs no successor, the command reads the site's usage records with the auditor's key, and compares the newest range's root with the log. On a difference it exits with 75.
`--accept-branch` with that root then starts a successor. It does not start by itself, because only the vendor vouches for the root, and a successor turns the violation `usage-range` into the warning `usage-lost`.

**Test.** `test_recovery_starts_a_successor_for_merged_entries_only_once_the_owner_accepts`.

**Cost.** One read of the model log's entries. If the auditor's key is missing or refused, the command only warns, because that key can be renewed only after the recovery.

**Review.** An independent reviewer (a model) found the simulated owner as strict as before: it skips the model log under the same conditions, and `needless-successor` still rejects a successor without a restore.
