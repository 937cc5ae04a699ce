# A restore backdated a file to its failed upload

**Found by** an independent tester (a model).

**How it showed.** An upload failed on 20 February, the owner paused, and the file left on the 23rd. After a restore of the gate, a proven audit dated it the 20th.

**Cause.** The last request in the remaining journals was taken for the successful one.

**Fix.** A file has no time if a delivery or the next file's upload is missing after it, or if it is the last of an ended generation. A restore that removes no such record leaves no trace, and stays a known issue.

**Test.** `test_upload_before_a_journal_gap_dates_no_file` fails without the fix. `test_failed_upload_dates_no_file_after_a_restore_that_loses_no_entry` is an expected failure.

**Cost.** One more file for each gap has no time, unless an audit preceded the gap.
