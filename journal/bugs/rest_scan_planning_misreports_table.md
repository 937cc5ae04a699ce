# An import through a catalog's own planning misreported its snapshot

**Found by.** An independent tester (a model).

**How it showed.** After a concurrent commit, the import had more rows than the snapshot that it recorded. With a null partition value, it called a file damaged.

**Cause.** The planning request named no snapshot. pyiceberg's model of the reply rejects a null partition value.

**Fix.** The request names the snapshot. A reply that pyiceberg rejects is reported as such, with the advice to plan on the client, which reads that table.

**Still open.** That import fails until the setting is changed. Planning on the client by default was rejected, because a catalog may plan on the server to apply its access rules. `test_catalog_may_plan_a_null_partition` is expected to fail.

**Test.** `test_catalog_plans_the_snapshot_that_the_import_reports`.

**Cost.** None.
