# An import put `T24:00` in the wrong day

**Found by.** An independent tester (a model), as a lead that a test then reproduced.

**How it showed.** The text `2020-02-10T24:00Z` was imported with 10 February, and `2020-02-10T24:00+00:00` with 11 February.

**Cause.** Without a numeric offset, only the date was read.

**Fix.** That time starts the next day with or without an offset, as in ISO 8601 and PostgreSQL.

**Test.** `test_end_of_a_day_is_the_start_of_the_next`.

**Cost.** One more regular expression for each text. That was not timed.
