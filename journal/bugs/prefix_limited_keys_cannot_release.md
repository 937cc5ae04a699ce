# Keys for one prefix could not release it

**Found by.** An independent tester (a model).

**How it showed.** With a policy for `day/*`, `release` exited with 2 on the 403 of `HEAD day`.

**Cause.** A location is looked up both as a file and as a directory, and either denial was fatal.

**Fix.** A denial is an error only if the other lookup finds nothing.

**Test.** `test_credentials_may_be_limited_to_the_named_object` and `test_forbidden_listing_of_a_completed_day_is_not_an_empty_table`.

**Cost.** None known; not measured.
