# With an offline key, `node move --disk-destroyed` advised a repeat that it refuses

**Found by.** An independent tester (a model).

**How it showed.** Its warning ended with "run this command again". The repeat exited with 3, and did not name `node update-roster`, which logs the signed roster.

**Cause.** The move printed the signer's usual advice, although it had finished. A repeat would issue another serial, which needs another signature.

**Fix.** The warning, the refusal and the manual name `node update-roster`.

**Test.** `integration/test_unfenced_move.py::test_move_with_an_offline_key_advises_no_repeat`. It failed without the fix.

**Cost.** None.
