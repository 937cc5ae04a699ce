# An import through a catalog's own planning misreported its snapshot

**Found by.** An independent tester (a model).

**How it showed.** After a concurrent commit, the import had more rows than the snapshot that it recorded. With a null partition value, it called a file damaged.

**Cause.** The planning request named no snapshot. pyiceberg's model of the reply rejects a null partition value.

**Fix.** The request names the snapshot. The import widens the type of a partition value in pyiceberg's models to include null, and reports any other reply that they reject as such.
Planning on the client instead was rejected, because a catalog may plan on the server to apply its access rules.

**Test.** `test_catalog_plans_the_snapshot_that_the_import_reports` and `test_catalog_may_plan_a_null_partition`.

**Cost.** The import depends on one more private name of pyiceberg, whose minor version is pinned.
