# One failed listing skipped the table check

**Found by.** An independent tester (a model).

**How it showed.** A cut reply for `_delta_log/` released a table's deleted rows.

**Cause.** The check ignored every OSError, for the sake of credentials that are limited to a prefix.

**Fix.** It ignores only a denied permission and an absent path.

[Tables that the check missed](directory_inside_table_is_released.md) are a separate bug.

**Test.** `test_table_check_passes_if_it_is_forbidden_but_not_if_it_fails` and `test_credentials_may_be_limited_to_the_named_object`.

**Cost.** Such an error costs an attempt.
