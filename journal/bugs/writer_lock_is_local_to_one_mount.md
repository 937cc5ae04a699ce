# Returned writes were lost on a shared file system

**Found by.** An independent tester (a model).

**How it showed.** Agents wrote through one mount while another completed the day. Parts whose calls had returned were not in the marker.

**Cause.** A `flock` on the directory ordered parts against the marker, and the mounts did not share locks on directories.

**Fix.** No lock orders them now. A writer stages its file, looks for a pending marker, and renames. A completion creates the pending
marker, renames each staged file away, and then lists. Only one of the two renames succeeds. A lock on a regular file was rejected: it keeps
the bugs with forks and signal handlers, and needs every agent to have write access to one file. A hard link would create the marker
exclusively, but some mounts have none, so the marker is staged too. A shared lock remains, to exclude writers of 0.3.0 on the same host. In
18 days with writers and completers of both versions, both releasers read exactly the returned writes.

**Test.** `test_call_that_interrupts_another_neither_waits_nor_changes_a_completed_day` runs a whole call before each system call of
another.

**Cost.** 200 writes took 175 to 202 ms of CPU time, against 180 to 338 ms, on a busy machine. After an interrupted `mark_complete`, writes
are refused until it is repeated. Writers of 0.3.0 on another host can still lose a write.
