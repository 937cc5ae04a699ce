# An import ignored its URL's CA and proxy

**Found by.** An independent tester (a model).

**How it showed.** `tls_ca_file_path` had no effect, and `--iceberg` bypassed `proxy_url`.

**Cause.** Neither library got those options, and pyiceberg has no property for a CA.

**Fix.** Both get the roots as a temporary file. A subclass of pyiceberg's file access builds the S3 client. pyarrow cannot disable verification, so
`--iceberg` refuses that option.

**Test.** `integration/test_outcome_import.py`: `test_iceberg_url_has_its_proxy_and_any_key`. `test_url_with_a_private_authority_is_imported`.

**Cost.** It overrides one private method of pyiceberg.
