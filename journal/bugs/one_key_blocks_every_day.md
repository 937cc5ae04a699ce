# One odd key stopped every day

**Found by.** An independent tester (a model).

**How it showed.** A key with two slashes, in a day that was a year old, failed each attempt.

**Cause.** The check of the root lists one page, and the client refuses a page with such a key.

**Fix.** That error proves that the directory exists. Only the day with the key is refused.

**Test.** `test_invalid_key_of_one_day_does_not_fail_the_root_directory`.

**Cost.** None known; not measured.
