# An empty audit database was recreated

**Found by.** An independent tester (a model).

**How it showed.** With `audit.sqlite3` cut to zero bytes, a log that was rolled back with its witnesses was `proven`.

**Cause.** The database was created in place, so an empty file could be a new one.

**Fix.** It is built in a temporary directory and linked into place. An empty database, or a write-ahead log without its database, is damage.

**Test.** `tests/unit/audit/test_verdicts.py`: `test_truncated_database_is_refused`.

**Cost.** The state directory's file system needs hard links. The format is unchanged.
