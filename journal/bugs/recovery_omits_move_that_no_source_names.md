# A recovery omitted the spend after a move that only the new shard held

**Found by.** The `admin` simulator, as [an undecidable case](../undecidable-lost-move.md).

**How it showed.** The site moved and released. The gate, the witnesses, the former shard, the model log and the archive were restored. `gate recover` succeeded, and the lifetime spend lacked that release.

**Cause.** Nothing that the site could ask named the new shard. The vendor's `operator.toml` did.

**Fix.** `model recover` reads the inventory of every shard in that file, and stores each move's signed enrolment in the model log. `gate recover` reads those of its site. A model log that was restored from `node backup` refuses that read until `model recover` has finished.
Storing the shards' rosters again was rejected on paper: an abandoned branch could replace the site's present one.

**Test.** `test_recovery_counts_the_spend_after_a_move_that_only_the_new_shard_holds` in `tests/simulation/test_restored_groups.py`. Before the fix, its steps failed with `spend-omitted`. The `admin` oracle no longer excuses a move that a restore of the model log has lost.

**Cost.** `model recover` exits with 75 while a listed shard is down, although the log then serves. Sites' recoveries wait for it, unless they pass `--skip-model-log`. Two endpoints and the setting `site-moves/1` are new.
The simulator's `recover-model` step now lists only the shards that exist.

**Review.** An independent reviewer (a model) found the spend check stricter, and the `recover-model` step as strict, since it omits only shards that do not exist.
