# A fork during a write blocked every writer

**Found by.** An independent tester (a model).

**How it showed.** An idle `multiprocessing` pool blocked the writes of other processes.

**Cause.** The child inherited the locked descriptor, and the parent only closed its own copy.

**Fix.** Writers take [no exclusive lock](writer_lock_is_local_to_one_mount.md), and release the shared one explicitly.

**Test.** `test_inherited_descriptor_keeps_no_lock`.

**Cost.** None known; not measured.
