# An import's origin omits its catalog's address

**Found by.** A developer (a model), from an open lead. The test reproduced it.

**How it showed.** Two Iceberg catalogs had one name, and a table of one name. An import from the second replaced the unsealed rows from the first, where another source gets exit code 2.

**Cause.** The origin has the catalog's name, but pyiceberg reads the address from its own configuration.

**Open.** No fix was tried, because it was reproduced just before the release. The digest would have to cover that configuration, without its credentials.

**Test.** `integration/test_outcome_import.py`: `test_catalog_address_is_part_of_the_source`, a strict expected failure.
