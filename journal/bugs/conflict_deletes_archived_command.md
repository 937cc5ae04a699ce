# A sequence conflict deleted the logged command's copy

**Found by.** An independent tester (a model), by reading the code.

**How it showed.** After a conflict, the owner's archive lacked the command that had that sequence number.

**Cause.** The new copy replaced the file before the request, and the conflict removed it.

**Fix.** A rejection restores the earlier copy.

**Test.** `unit/owner/test_session.py`: `test_sequence_conflict_keeps_the_copy_of_the_logged_command`.

**Cost.** None.
