# An import refused two PostgreSQL types, and named two wrong causes

**Found by.** An independent tester (a model).

**How it showed.** An enum as the window column, or an array of a domain over an array, failed. A missing `SELECT` privilege was reported as failed
authentication, and a day that a concurrent import had sealed as a missing file.

**Cause.** The predicate compared the stored type, and the cast assumed one level of arrays. ADBC's status for a missing privilege is UNAUTHORIZED.
The sealing import removes the other's temporary file.

**Fix.** The predicate applies to the converted columns, and nested arrays are read as JSON. A denied permission is no failed authentication, and a
missing temporary file repeats the check for conflicts.

**Test.** `test_postgres_user_defined_type_is_imported`, `test_missing_select_privilege_is_named` and `test_concurrent_sealing_is_named`, which were
expected failures.

**Cost.** None.
