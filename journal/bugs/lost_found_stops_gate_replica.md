# A subdirectory in the payload directory stopped a replica

**Found by.** An independent tester (a model).

**How it showed.** `lost+found` in `data/payloads/` stopped a gate replica at its first sweep, and would have stopped its start after a restore.

**Cause.** The sweep unlinked every name that no entry had, and a restore opened every name.

**Fix.** A store lists only names that are digests, and a restore syncs only files.

**Test.** `test_orphan_sweep_ignores_a_subdirectory` and `test_restore_ignores_a_subdirectory`; both fail without the fix.

**Cost.** None.
