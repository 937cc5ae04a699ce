# The history checker reported a second noising of an erased release

**Found by.** A lead of an independent tester (a model), which a developer (a model) reproduced.

**How it showed.** After an erasure, the gate was emptied and refilled. One release then gave three `RENOISED` violations and one `OPEN_SCHEMA`, although nothing was noised twice.

**Cause.** The gate's final log is the checker's reference, and a refill has no payload that the shard erased. The entry's digest, the releaser's values and the first delivery were all compared with that empty payload.

**Fix.** A delivered payload must have the entry's digest and the plan's size, and so must the encoding of a result's `int64` values. A missing payload is `LOST` unless a logged command erases it. All results of one release must also have equal values.

**Test.** `test_history_of_a_gate_that_is_refilled_without_erased_payloads_passes` runs real processes, and failed with the former checker. Four cases in `unit/history/doctored_sites.py` add a second payload, other values, another digest, and a missing payload without an erasure.

**Cost.** For such a leaf, values in a block encoding are compared only with other results, and a scheduled count is not checked.
