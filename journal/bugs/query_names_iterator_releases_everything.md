# A generator of names released every query

**Found by.** An independent tester (a model).

**How it showed.** `release(query_names=<generator>)` charged queries that it did not name.

**Cause.** The announcement exhausted the iterator, and no names means all queries.

**Fix.** The names are copied into a tuple first.

**Test.** `test_iterator_of_query_names_releases_only_those_queries`.

**Cost.** None known; not measured.
