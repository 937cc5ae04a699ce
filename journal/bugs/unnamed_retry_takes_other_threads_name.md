# A retry without `name` took the name of another failed write

**Found by.** An independent tester (a model).

**How it showed.** Two threads' writes failed, and only the one whose part was stored was repeated. Its 100 rows counted twice.

**Cause.** The retry took the name of the latest failure, and left its own part in the day.

**Fix.** With several failed writes, the next write is encoded first, and takes the name under which that content is stored.

**Test.** `test_retry_takes_the_name_of_its_own_part_among_several_failed_writes`.

**Cost.** Such a write passes through a temporary file, and looks each failed part up. A retry with other bytes still takes the latest name.
