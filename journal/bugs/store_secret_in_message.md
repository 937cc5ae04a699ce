# Messages held a store's secrets

**Found by.** An independent tester (a model).

**How it showed.** A URL in `unit_register` showed its key, and a 403 page that quoted the request showed a SAS signature.

**Cause.** The setting was joined to a directory as a path. Redaction looked only for decoded values, and a short option could split a
longer secret.

**Fix.** The setting refuses a URL, as `directory` does. A message is decoded before redaction, the longest secret goes first, and any `sig`
parameter is removed.

**Test.** `test_url_in_the_register_setting_is_refused_without_its_credential` and `test_quoted_request_shows_no_part_of_a_secret`.

**Cost.** None known; not measured.
