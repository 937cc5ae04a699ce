# An import from another container counted as a repeat

**Found by.** An independent tester (a model).

**How it showed.** The corrected command exited with 0, and the day kept the wrong table's rows.

**Cause.** A source's name omits the URL's user and query, which hold an Azure container, an endpoint, a role or a database.

**Fix.** The file's origin also has a digest of those parts. A file of 0.5.0 has none, and is compared as before.

**Test.** `integration/test_outcome_import.py`: `test_delta_url_overrides_the_environments_endpoint_and_token`.

**Cost.** One more field in the footer.
