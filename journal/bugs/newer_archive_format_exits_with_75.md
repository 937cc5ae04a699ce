# An unreadable archive counted as an unreachable gate

**Found by.** An independent tester (a model).

**How it showed.** With an empty `owner/archive/rosters.json`, or one of a newer format, `policy show` and `policy pause` retried until their timeout. They exited with 75 and named the replicas.
A node with a newer `bootstrap.json` said "Invalid enum value" instead of "upgrade needed".

**Cause.** The client read the archive inside each request, where any error counts as a failed server. The bootstrap's format was not read first.

**Fix.** An owner's operation reads the archive before its first request, and so exits with 2 at once and names the file. The pause still stops nothing then: without the roster, it could reach replaced
replicas and report a stop that the gate lacks. A node reads the bootstrap's format first.

**Test.** `tests/unit/owner/test_unreadable_files.py`.

**Cost.** One more verification of the roster chain for each operation. Not measured.
