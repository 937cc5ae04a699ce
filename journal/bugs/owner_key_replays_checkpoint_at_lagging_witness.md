# An owner key alone gave a roster to a witness that had missed two checkpoints

**Found by** an independent tester (a model).

**How it showed.** A witness was down during two releases. The key's holder replayed the first one's public checkpoint to it, as a gate of 0.5.0 would, with signatures of its own new replica keys that were dated in the future.
Every witness then took the link from that peer. The holder read all three payloads, and the gate halted.

**Cause.** [The exchange for gates of 0.5.0](../second-credential.md#gates-of-050) ignores a peer's larger tree if that is older than the checkpoint. It dated both by the keys of the link that was still to be endorsed.

**Fix.** Only the stored rosters' keys date a tree. A tree with a witness quorum counts whatever its time, so that one replica's fast clock does not help either.

**Test.** `test_postdated_replay_endorses_no_link` in `tests/unit/witness/test_link_admission.py`. Both cases fail without the fix.

**Cost.** None. The bug was in no release.
