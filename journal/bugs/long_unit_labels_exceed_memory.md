# Long unit labels exceeded the memory limit

**Found by.** A developer (a model), who listed it in the docs.

**Symptom.** The part of each label beyond 4 KiB stayed in memory, outside `memory_limit_mib`.

**Cause.** Counting it would have let one unit cause any number of passes.

**Fix.** A key of more than 4 KiB is replaced with two keyed 64-bit hashes. The kernel's exception for long keys is removed.

**Test.** `test_long_unit_labels_have_short_and_distinct_keys`. It replaces an expected failure that asked for another pass, which is no
longer needed. An independent tester (a model) agreed that it is as strict for long labels, and restored the passing case of 4 KiB labels that was
removed with it, `test_unit_labels_that_exceed_the_limit_need_another_pass`. [Readers also expanded such labels](repeated_long_unit_exceeds_memory.md).

**Cost.** Long labels are compared by their hashes, as spellings and the register already are. Each is hashed twice more.
