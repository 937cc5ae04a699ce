# A removal without `--erase` continued an abandoned one with it

**Found by.** An independent tester (a model).

**How it showed.** `vendor remove-site --erase` was killed before anything was logged. The command without `--erase` then deleted the payloads, and printed that they stay.

**Cause.** Both forms had one description, so the second continued the pending roster of the first. `set-enrolment`, `raise-serials` and the other annotations had the same flaw.

**Fix.** A change whose description omits an argument never continues a pending file. The result is read from the chain, so it also shows an earlier `--erase` that was logged.

**Test.** `simulation/test_deletions.py`: `test_removal_without_erase_keeps_the_payloads`.

**Cost.** None.
