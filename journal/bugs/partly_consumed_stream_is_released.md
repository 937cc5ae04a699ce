# A partly consumed stream was released as the whole day

**Found by** an independent tester (a model).

**How it showed.** 900 of 1,000 rows were released, without a warning.

**Cause.** An Arrow stream does not show its position.

**Fix.** A stream is refused. The caller passes a function that opens one, so it is still copied only once. Any other table must export as many rows as its length.

**Test.** `test_table_paths.py`, sources `used-stream` and `stream-function`. Three tests of `test_arrow_data.py` now pass their stream through a function.

**Cost.** Programs that pass a stream must change.

**Review.** An independent reviewer (a model) found the changed tests as strict as before, and the adapted script stricter, because its control must now be released.
