# A successor left an interrupted roster change without its keys

**Found by.** An independent tester (a model).

**How it showed.** `rotate-key auditor` timed out, and a successor included it. The repeat exited with 2 and never installed the new key, so audits were incomplete.

**Cause.** The gate proves only entries of its newest log. The command took its refusal for a lost epoch, and deleted the pending file.

**Fix.** If the chain has the roster and a later generation, the command installs the keys and reports index 0, the genesis entry that holds the chain.

**Test.** `test_interrupted_rotation_is_finished_after_a_successor` in `tests/integration/test_certificate_revocation.py`.

**Cost.** None.
