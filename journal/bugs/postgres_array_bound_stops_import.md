# One PostgreSQL array's lower bound stopped an import

**Found by.** An independent tester (a model).

**How it showed.** A cell such as `'[2:3]={0.5,2}'` failed the whole day with exit code 2.

**Cause.** ADBC rejects lower bounds other than 0 and 1.

**Fix.** The query selects the slice `[:]` of each array, whose bounds start at 1 in every dimension.

**Test.** `test_postgres_type_gives_the_totals_of_a_clean_file`.

**Cost.** The server copies each array once more. That was not timed.
