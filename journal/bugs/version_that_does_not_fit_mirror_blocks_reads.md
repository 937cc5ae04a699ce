# A version that did not fit blocked the model log

**Found by.** An independent tester (a model).

**How it showed.** With small shard disks, a merge was committed but never witnessed, and every read and withdrawal then waited for it. A version that
did not fit the model log's own disks stopped two of its replicas.

**Cause.** Only the small usage file was compared with the mirror's space, and the model log's own space was not checked.

**Fix.** A version's files are stored on a mirror majority before its commit, instead of after it. The model log checks its own disks [like a
gate](release_that_does_not_fit_stops_gate.md). Both refusals name the disks, and no client waits for them.

**Test.** `test_version_that_does_not_fit_is_refused_until_the_disks_grow`; its three cases fail without the fix.

**Cost.** The upload to the mirror moves before the commit, and one more probe for each file follows it. The files of a refused version stay on the
shard until its next entry.
