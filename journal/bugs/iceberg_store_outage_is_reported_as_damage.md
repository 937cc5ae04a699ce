# A store's outage was reported as a damaged table

**Found by.** An independent tester (a model).

**How it showed.** A closed port or HTTP 503 gave exit code 2.

**Cause.** No pattern matched pyarrow's S3 errors, and words in the table's path selected other causes.

**Fix.** Those errors and statuses are transient, and paths are removed from the text before it is matched.

**Test.** `integration/test_outcome_import.py`: `test_outage_of_a_store_or_a_catalog_is_retryable`.

**Cost.** None.
