# An Iceberg key with `=` or a space was not found

**Found by.** An independent tester (a model).

**How it showed.** The import requested `env%3Dprod/`.

**Cause.** The path was encoded for deltalake, and pyiceberg does not decode it.

**Fix.** Only the Delta Lake source encodes it.

**Test.** `integration/test_outcome_import.py`: `test_iceberg_url_has_its_proxy_and_any_key`.

**Cost.** None.
