# An upgraded gate without a release waits for a dead replica

**Found by.** The upgrade check `mixed-gates`, in which six of 48 releases stayed `pending` for their 15 s.

**How it showed.** A site had made no release since its first election under 0.5.0. Some replicas were upgraded, and the leader was killed or paused. The new leader released nothing until that replica returned.

**Cause.** [The restore check](restored_gate_releases_before_recovery.md) asks every member after an election that can have lost records, unless a result or a release follows it in the log. A leader of 0.5.0 commits no result.

**Fix.** The leader still asks every member, but a silent one delays it only if such an election follows the log's first entry. A backup from before that entry equals an empty disk, which has no restore record either.

**Still open.** If most replicas rebooted under 0.5.0 and no release followed, the first upgraded leader needs every member once. The log does not show which version won that election, and under 0.6.0 the silent member may be the only restored one.
Nothing is lost or charged, the gate's log names the member, and starting it or `gate recover` ends the wait.

**Test.** `test_upgraded_gate_without_a_release_survives_the_loss_of_its_leader` fails without the fix, and its case with a reboot is expected to fail. `mixed-gates` passes unchanged, with 48 releases.

**Cost.** None.
