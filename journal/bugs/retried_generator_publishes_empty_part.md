# A retry with the same generator confirmed an empty part

**Found by** an independent tester (a model).

**How it showed.** After a failed upload, 50 of 100 rows were released.

**Cause.** `write_rows` did not look at the iterator's state.

**Fix.** It refuses a generator that has started, any of the last 1,024 iterators that a failed call has read, and an empty iterator that would replace a part. A new generator over a consumed cursor cannot be detected.

**Test.** `test_table_paths.py`, paths `retried-generator` and `retried-iterator`, and `test_consumed_iterator_replaces_no_part`.

**Cost.** A generator that was advanced on purpose needs a wrapper, such as `(row for row in rows)`.
