# A rotation of the log key locks out standard witnesses

**Found by.** An independent tester (a model).

**How it showed.** With a mandatory litewitness, `roster rotate-key log` exited with 0, and every later checkpoint got HTTP 403, so releases stopped. With optional ones, the roster tolerated fewer failures than it should.
Registering the new key at the witness first avoids it, but neither the manual nor the command names that step.

**Cause.** A standard witness knows a log by its registered key. The handover's checkpoint also has the old key's signature, so it is cosigned, and the command deletes the old key.
`signedlog/witness_admission.py` probes only witnesses that are new in the roster.

**Still open.** No fix was tried. The proposed one: before logging a roster with another `log_key`, offer each standard witness the last checkpoint with only the new key's signature,
and refuse with the key to register. Print that key in the text of `--prepare`.

**Test.** `tests/open_bugs/scripts/log_key_rotation_locks_out_standard_witness.py` is expected to fail. It has the variant `optional`.
