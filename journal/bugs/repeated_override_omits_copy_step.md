# A repeated override omitted its remaining step

**Found by** an independent tester (a model). It was a gap in the fix for `own_witness_blocks_override`.

**Symptom.** Only the first timeout of `roster set-witnesses --override` named the `node.toml` to copy. Later ones showed only HTTP 503.

**Cause.** The step was printed only if that call had changed the file.

**Fix.** Every timeout of a logged override names the file.

**Test.** `test_override_gives_new_peers_to_an_own_witness_that_awaits_the_lost_ones` in `tests/integration/test_deployment_changes.py`.

**Cost.** The step is also printed after the owner has done it.
