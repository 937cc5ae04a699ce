# Under a gate of 0.5.0, an owner's key can contest a roster change

**Found by** a model that designed [the second credential](../second-credential.md). It is open.

**How it shows.** The gate sends a checkpoint, gets 403, and sends its link without a signature. If a thief sends another link within that exchange, the witness stores neither, so the change waits until the gate is upgraded.

**Cause.** The witness has two unsigned requests, each with a valid link, and one checkpoint that names neither.

| Option | Result |
| --- | --- |
| Accept the first or the last link | Rejected on paper. The thief can be either, and would then read and erase the vendor's copies |
| Find the link's entry in the consistency proof | Rejected on paper. The entry has a time that the witness lacks, and the proof has its hash only if no later entry shares its subtree |
| Accept the link that arrives on the checkpoint's connection | Rejected on paper. A balancer shares connections between clients, and a gate can relay each request through another replica |
| Ask the shard | It gets the link only after the witnesses have cosigned it |

A fix needs another byte from the gate, and an upgraded gate sends it: its signature. Refusing both links is the only choice that is safe for one of 0.5.0.

**Test.** `test_owner_key_delays_no_roster_change_of_a_gate_of_0_5_0` in `unit/witness/test_link_admission.py` is expected to fail. `test_checkpoint_endorses_neither_of_two_unsigned_links` shows that the upgrade ends the wait.
