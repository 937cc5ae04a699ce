# A backup told the owner to wait for a file that was lost

**Found by.** An independent tester (a model).

**How it showed.** After `policy erase` and a gate's refill, each `node backup` to the existing archive exited with 75, and said only to repeat it once the node had caught up. No replica ever does.

**Cause.** A gate keeps an erased file as evidence of what left. The refill [logs its loss](refill_reports_erased_file_as_lost.md), so the archive has the only copy, and a backup replaces no archive that holds more.

**Advice, not a fix.** The README lists this with the loss entry, which is open. The error says that no node copies the file again, and to rename the archive, as it does after a fork. Replacing the archive was rejected, because that would delete the last copy without the owner's decision.
The tester's script expects that replacement, and passes only with the renaming as a further step.

**Test.** `unit/test_backup_omissions.py`. It failed without the fix.

**Cost.** The owner renames the archive once.
