# A replica that ran 0.3.0 between two audits was accused

**Found by.** An independent tester (a model). It was a regression of [another fix](old_gap_excuses_invented_checkpoint.md).

**How it showed.** Upgraded replicas returned to 0.3.0, and sent a checkpoint while the witnesses were down. They were restored and upgraded again, and one lost its
journal. Despite that gap, the audit stored an `unjustified-send`.

**Cause.** The auditor took a record's version from the process that served it, and so expected signatures that 0.3.0 never journals.

**Fix.** A record of 0.3.0 lacks the field `signed_tree`, which now decodes as empty. Later versions write null when they omit a note. So each record shows its own version.

**Test.** `test_gap_excuses_a_checkpoint_whose_signatures_the_journal_may_lack`.

**Cost.** None. The stored format is unchanged.
