# A repeated import was refused for another timeout

**Found by.** An independent tester (a model).

**How it showed.** A retry with another `statement_timeout` in `PGOPTIONS` exited with 2.

**Cause.** [The source included every session option](import_ignores_search_path_option.md).

**Fix.** It omits timeouts, `application_name` and `work_mem`. Any other setting may select rows.

**Test.** `test_session_options_are_part_of_the_source`, which fails without the fix.

**Cost.** None.
