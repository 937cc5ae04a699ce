# A Delta Lake import read the environment's store, not the URL's

**Found by.** An independent tester (a model).

**How it showed.** With `AWS_ENDPOINT_URL_S3` set, another store's rows were sealed. Another identity's session token reached the URL's server.

**Cause.** deltalake adds the environment to its options, and that variable has priority over the option.

**Fix.** The two variables are hidden while the table's clients are built, if the URL has an endpoint or keys.

**Test.** `integration/test_outcome_import.py`: `test_delta_url_overrides_the_environments_endpoint_and_token`.

**Cost.** None.
