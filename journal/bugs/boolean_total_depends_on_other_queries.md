# A total on `true` depended on the other released queries

**Found by.** An independent tester (a model).

**How it showed.** 50 units had `true` and 50 had `1.0`. A count on `true` was 100 with `--query`, and 50 beside a query that lists 1 for that column.

**Cause.** A cell has one code for all queries, and a listed 1 took that code from `true`.

**Fix.** A filter or histogram with a boolean also accepts the code of every other spelling of it, such as 1 or `t`, unless its own list has that spelling.
The kernel now maps several codes to one bin.

**Replaced.** Numbers had [the same bug](number_total_depends_on_other_queries.md), whose fix covers booleans too.

**Test.** `test_boolean_labels_match_integers_that_another_query_lists`.

**Cost.** Compiling a list with a boolean looks up each label of its column once. Nothing is added for each row.
