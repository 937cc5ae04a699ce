# Temporary keys were used after their expiry

**Found by.** An independent tester (a model).

**How it showed.** `write_rows` failed with keys from `credential_process` that had expired.

**Cause.** The client was told that any keys last 10 more minutes.

**Fix.** It is told a lifetime that the keys outlast, according to botocore.

**Test.** `test_expiry_of_temporary_keys_reaches_the_client`.

**Cost.** A helper that returns keys with under 10 minutes left is run again for later requests; not measured.
