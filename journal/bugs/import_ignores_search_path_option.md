# An import of another schema replaced unsealed rows

**Found by.** An independent tester (a model).

**How it showed.** Two imports differed only in the `search_path` of their URI's `options`, or of `PGOPTIONS`. The second replaced the first one's rows, with exit code 0.

**Cause.** The source's digest omitted `options`.

**Fix.** It includes that parameter, or else the variable.

**Test.** `test_session_options_are_part_of_the_source`, which fails without the fix.

**Cost.** Imports that differ in [most other session options](import_retry_with_timeout_option_is_refused.md) count as different sources.
