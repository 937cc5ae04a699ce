# An upgraded gate without a release waits for a dead replica (open)

**Found by.** The upgrade check `mixed-gates`, in which six of 48 releases stayed `pending` for their 15 s.

**How it showed.** A site had made no release since its first election under 0.5.0. Some replicas were upgraded, and the leader was killed or paused. The new leader released nothing until that replica returned.

**Cause.** [The restore check](restored_gate_releases_before_recovery.md) asks every member after an election that can have lost records, unless a result or a release follows it in the log. A leader of 0.5.0 commits no result.

**Still open.** No fix was tried. Nothing is lost or charged, and the gate's log names the member. Starting that member ends the wait. A log's first election follows no restore, and could be exempt. That would leave a reboot of most replicas just before the upgrade.

**Test.** `test_upgraded_gate_without_a_release_survives_the_loss_of_its_leader` is expected to fail, and `mixed-gates` fails.
