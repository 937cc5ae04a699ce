# On Kubernetes, the accumulator refused the rows of slow trainers

**Found by.** An independent tester (a model), by reading the manifest. It was not run on Kubernetes.

**How it showed.** While another row waited for memory, an upload of over 2 s raised `UnavailableError`, because it could not continue into a temporary file.

**Cause.** The pod had a read-only root file system, and no volume at `/tmp`.

**Fix.** The manifest mounts an `emptyDir` there.

**Test.** `test_accumulator_can_write_slow_rows_to_its_temporary_directory`.
