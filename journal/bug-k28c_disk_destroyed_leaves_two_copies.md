# A false `--disk-destroyed` leaves two nodes with one key (open)

**Found by.** An independent tester (a model).

**How it showed.** A witness was moved as destroyed while its machine was only down. The machine returned, and both copies ran.

**Cause.** A move keeps the signing key, so that no site's roster changes. The command can check only that the old address accepts no connection, which a machine that is down and one that is destroyed have in common.

**Fix.** None yet, and none was built. A new key would fence the old copy, but needs every owner's consent; that is `vendor replace-witness`. A fence by certificate serial, which peers would report to a returning copy, is untried.

**Test.** The expected failure in `tests/integration/test_unfenced_move.py`.

**Cost.** None so far.
