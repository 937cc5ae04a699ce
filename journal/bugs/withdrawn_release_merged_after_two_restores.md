# A withdrawn release was merged after restores of the shard and the model log

**Found by.** An independent tester (a model).

**How it showed.** Both were restored to before a withdrawal while the gate was down. An unchecked site was merged with a warning. After a lost witness override, the former witnesses confirmed the mirror, and there was no warning.

**Cause.** Both copies of the withdrawal were lost, and a merge did not know that either group had been restored.

**Fix.** The model log [records its restores](restored_gate_releases_before_recovery.md), and `model recover` [records one too](healthy_model_recovery_defers_closed_site.md), which covers emptied disks and snapshots. A shard's replica keeps its `restore-time`.
A checkpoint that was cosigned after either restore covers each withdrawal that this restore lost. So a merge defers a site with new releases whose mirror is older than the model log's restore, if the site is unchecked,
or if a replica of its shard was also restored since, or is silent (`aggregator/restored_mirrors.py`). The checkpoint is the gate's confirmation, so gates of 0.5.0 give it too.
A confirmation that the model log stored would not do: the shard can be restored after it.

**Test.** The two `test_merge_after_two_restores_*` tests of `tests/simulation/test_restored_groups.py`. Without the check, each merges the withdrawn release.

**Cost.** Such a site is deferred until its next entry, usually the next night's release. One whose gate is retired stays deferred until it is removed. A merge makes one more request, and after a restore one to each shard replica.

**Later changes.** [Fewer entries confirm a mirror](restored_gate_entry_ends_deferral.md), and [a shard records every possible loss](shard_snapshot_hides_lost_withdrawal.md).

**Review.** An independent reviewer (a model) found the converted expected failures as strict as before.
