# One failed listing skipped the table check

**Found by.** An independent tester (a model).

**How it showed.** A cut reply for `_delta_log/` released a table's deleted rows.

**Cause.** The check ignored every OSError, for the sake of credentials that are limited to a prefix.

**Fix.** It ignores only a denied permission and an absent path.

**Still open.** A denied permission hides a table, and enclosing Paimon, Lance and Hive tables are not looked for.
`test_directory_inside_an_unrecognised_table_is_refused` is expected to fail.

**Test.** `test_table_check_passes_if_it_is_forbidden_but_not_if_it_fails` and `test_credentials_may_be_limited_to_the_named_object`.

**Cost.** Such an error costs an attempt.
