# A plain `outcomes seal` does not repair a day that also has a refused part

**Found by.** An independent tester (a model).

**How it showed.** A replacement and a new part overlapped `mark_complete`, and the store failed both requests that undo them. The repair exited with 2 and asked for `--files-from`. Random faults caused this in 1 of 25 rounds.

**Cause.** [A repeated seal refuses every part that the marker lacks](reseal_omits_late_copied_parts.md).

**Open.** A part that is copied between buckets after `mark_complete` looks the same, so excluding it again would lose confirmed rows silently. The day is held back until `--files-from` lists its files, or the refused part is deleted.

**Test.** `test_plain_seal_repairs_a_day_whose_late_writes_were_not_undone` is expected to fail with the new part.
