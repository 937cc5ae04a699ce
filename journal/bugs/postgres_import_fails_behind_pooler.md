# An import failed behind PgBouncer

**Found by.** An independent tester (a model).

**How it showed.** In transaction mode, the import reported a failed query, or that an existing table did not exist.

**Cause.** Settings and the table's lookup ran outside a transaction, and ADBC's round trips reached different sessions.

**Fix.** Every query runs in a transaction with local settings, and each command takes one round trip.

**Test.** `test_postgres_import_works_behind_a_transaction_pooler`, which fails without the fix.

**Cost.** Seven more round trips for each import.
