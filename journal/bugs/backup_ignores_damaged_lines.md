# A backup ignored a damaged send journal or witness state

**Found by.** An independent tester (a model).

**How it showed.** An archive with a zeroed block in `send-journal`, or a flipped bit in `witness.jsonl`, replaced the intact one.

**Cause.** Both readers skip damaged lines, and the backup checked none.

**Fix.** A gap in the journal's sequence, a zeroed block and a whole line with a wrong checksum are problems. A torn write is none.

**Test.** `integration/test_backups.py`: `test_backup_reports_a_damaged_line_and_no_torn_one`.

**Cost.** No peer has a replica's journal, so that replica's backups stay incomplete until it is emptied. Another replica's are complete.
