# Journal records that cannot be decided

**Problem.** A restore can lose a checkpoint or a roster that a replica has already sent. If the journal lacks its signatures, as in
[records of 0.3.0](bugs/intact_journals_after_restore_are_violation.md) or after damage, that request looks like an [invented one](bugs/old_gap_excuses_invented_checkpoint.md).
The auditor had only two answers. It guessed from gaps in any replica's journal, and so both accused honest gates and proved dishonest ones.

| Option | Result |
| --- | --- |
| Always a violation | A fault accuses a gate for good |
| Always a warning | An invented checkpoint is `proven` |
| `incomplete` for good | The site can never have a proven audit again |
| `incomplete` until the owner acknowledges it | Chosen. The owner knows whether there was a restore, and the signed reason stays in each report |

One question decides: may this journal lack the signatures, at this record? That is so from a skipped sequence number or a record of 0.3.0, until the next roster or signed tree.
It is also so under a roster whose previous link is lost too, which was a false violation for current journals as well.
Other journals no longer matter, so a stopped replica no longer postpones a violation.

**Stored violations stay.** The recheck of those that 0.3.0 stored [cleared true ones](bugs/recheck_clears_true_violation.md), and is removed. An audit with a new state directory judges the records again.

**`not-sent` is removed.** It took three fixes, and a [snapshot with process memory](bugs/not_sent_after_unstored_delivery.md) still falsified it. Only a replica records an attempt,
and a snapshot erases that record without a trace. Detecting a clock step was not built, because a restored machine need not have one. Such a release is `no-receipt`, and
`--inherited` now counts it for supplied weights.

**Removed.** Seven fields of the stored journal state, for four new ones; the process ID header; the poll of every shard replica; and the second read of a journal.

**Cost.** After damage to a journal, a request to an unapproved witness or shard is unverifiable, not a violation, until that replica restarts or changes its roster.
A dishonest replica can cause that, but it can also omit the record. Speed was not measured.

**Independent test.** An independent tester (a model) restored a real gate of 0.3.0 after an unwitnessed release, kept its journals, and upgraded it twice. The audit was `incomplete`, with 12 `unverifiable-send`
warnings and no violation. After `policy acknowledge-gap`, it and its bundle were `proven`. A rotation of the owner's key needed a new acknowledgement, as documented.
