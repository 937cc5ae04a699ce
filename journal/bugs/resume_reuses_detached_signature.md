# An old detached signature of a resume ends a later stop

**Found by.** An independent tester (a model), as a lead. It was reproduced in simulation.

**How it showed.** With an offline key, the owner paused, resumed and paused. The gate, the witnesses and the shard were restored, and `gate recover` stopped releases.
Once the lost commands' files were moved away, `policy resume` ended the stop without asking for a signature.

**Cause.** A statement is its log, sequence number and action. The restore made the old numbers current again, and their `.sig` files were still in the archive.

**Fix.** Before a pause is signed, the `.sig` file of every resume is removed. Only a pause ends a stop, so the resume after it needs the key again.
Removing each signature after its use was rejected: it would leave the files of earlier versions.

**Still open.** A copy of the old signature that the owner puts back is valid, because it is the very signature that the key would make again.
The gate can distinguish the two only if a resume names its stop, which changes a signed format that shards and auditors of 0.3.0 verify. That was not built.

**Test.** `tests/unit/gate/test_owner_recovery.py`: `test_detached_signature_of_a_lost_resume_does_not_end_a_later_stop`. Its case with a copied signature is a strict expected failure.

**Cost.** A pause reads the archive's unsigned commands; not measured.

**Regression.** A command of a newer format in `unsigned/` made a pause fail with "upgrade needed". It is now skipped: `test_unsigned_command_of_a_newer_format_does_not_block_a_pause`.
