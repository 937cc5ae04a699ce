# A gate of 0.5.0 cannot override a lost quorum with the surviving witnesses

**Found by.** An independent tester (a model).

**How it shows.** The vendor runs 0.6.0, and two of four witnesses are lost. After `roster set-witnesses --override`, the survivors answered 503 to every checkpoint of a gate of 0.5.0, and did so after its upgrade too. A vendor on 0.5.0 accepted it.

**Cause.** That gate signs no link, so only a checkpoint that nobody else can have read endorses one. A survivor cannot ask half of its peers whether they have published it.

**Fix.** The witness now answers 403, so the gate sends its links again. An upgraded gate signs them, and an old one is told to upgrade.

**Why the rest is open.** A survivor gets the same requests and replies if a thief with the owner's key replays a checkpoint that only the silent witnesses cosigned. An endorsement by the owner's command of 0.6.0, with a replica key from the site's directory, was not tried.

**Test.** In `unit/witness/test_link_admission.py`, `test_challenge_without_peers_blocks_no_later_endorsement` and `test_checkpoint_of_silent_peers_endorses_no_link` pass, and `test_gate_of_0_5_0_changes_its_roster_without_half_of_the_witnesses` is expected to fail.

**Cost.** Such a site releases nothing until its gate is upgraded or the witnesses return.
