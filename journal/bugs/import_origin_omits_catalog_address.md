# An import's origin omits its catalog's address

**Found by.** A developer (a model), from an open lead. The test reproduced it.

**How it showed.** Two Iceberg catalogs had one name, and a table of one name. An import from the second replaced the unsealed rows from the first, where another source gets exit code 2.

**Cause.** The origin has the catalog's name, but pyiceberg reads the address from its own configuration.

**Fix.** The origin has a second digest, `catalog_sha256`, of the configured properties that select the catalog: its name, its URI without credentials, a REST catalog's warehouse and prefix, and the account, region or table of a cloud catalog. It needs no request. It is compared only if both the file and the command have one, so a day that an earlier program began can be repeated. The table's UUID was rejected as the identity, because a job that drops and recreates its table changes it.

**Cost.** After a catalog's address changes, a repeated import of an earlier day exits with 2, as with PostgreSQL. A file without the digest is still replaced from any catalog of that name. Catalogs that differ only in credentials, a driver's variables, or the working directory of a relative SQLite path count as one.

**Test.** `integration/test_outcome_import.py`: `test_catalog_address_is_part_of_the_source`, `test_catalog_import_is_repeatable` and `test_catalog_digest_covers_only_the_address`. The first used to replace `load_catalog` with a mock, which bypassed the configuration. It now runs the command with each address, and requires exit code 2 too.

An independent tester (a model) found that adding `client.region` to an SQL catalog also counts as another address, so a repeated import then exits with 2.
