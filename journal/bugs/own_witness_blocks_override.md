# A site's own witness blocked an override

**Found by** an independent tester (a model).

**Symptom.** With the vendor's witnesses lost, `roster set-witnesses --override` exited with 75 on every attempt once the site's own witness
had rebooted or had to catch up on a successor log.

**Cause.** That mandatory witness awaits half of its `peer_urls`, which are the lost witnesses. The command rewrote them only after the
override was witnessed.

**Fix.** If the override times out and the gate has logged it, the command rewrites `peer_urls`, and its error names the file to copy. An
override that is not logged leaves the file alone, so a mistyped URL does not get there.

**Test.** `test_override_gives_new_peers_to_an_own_witness_that_awaits_the_lost_ones` in `tests/integration/test_deployment_changes.py`.

**Cost.** One more request to the gate after a timeout. The owner still restarts the witness and repeats the command.
