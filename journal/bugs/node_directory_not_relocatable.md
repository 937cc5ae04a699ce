# A copied node could not start

**Found by.** An independent tester (a model).

**How it showed.** With the administrator's directory and the runtime root under one top-level directory, a copied node looked for its runtime directory on the disk.

**Cause.** Every path with the same first component as the configuration file was written as a relative one.

**Fix.** A runtime directory outside the node's directory is written as an absolute path.

**Test.** `test_runtime_directory_stays_absolute_beside_the_organisation` in `tests/integration/test_interrupted_commands.py`.

**Cost.** None. An affected `node.toml` needs its `runtime_directory` edited.
