# An empty argument released the working directory

**Found by.** An independent tester (a model).

**How it showed.** `egressgate release ""` summed three days as one.

**Cause.** `realpath("")` is the working directory.

**Fix.** The empty string is refused as a location, also by `OutcomeWriter`.

**Test.** `test_empty_string_is_not_the_working_directory` and `test_no_local_directory_is_named_like_a_url`.

**Cost.** None known; not measured.
