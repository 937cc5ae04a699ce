# A retry with a progress bar published an empty part

**Found by** an independent tester (a model).

**How it showed.** The second call of `write_rows(tqdm(generator))` was confirmed, and 0 of 100 rows were sent.

**Cause.** Only an `Iterator` counted as consumable, and tqdm is an iterable that shares one.

**Fix.** Any iterable that is no sequence may be consumed. Its retry is accepted only if it yields as many rows as its length.

**Test.** `test_retry_with_a_wrapper_has_every_row_or_is_refused` and `test_consumed_wrapper_replaces_no_part`.

**Cost.** A retry with a restartable iterable that has no length must pass `iter(rows)`.
