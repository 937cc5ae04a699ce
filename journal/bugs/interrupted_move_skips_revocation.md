# An interrupted `node move --disk-destroyed` never logged its revocation

**Found by.** An independent tester (a model).

**How it showed.** SIGINT reached the command while it waited for the log. The repeat was refused as "already moved", no output named `node update-roster`, and
the roster kept admitting the old copy.

**Cause.** The file that marks an unfinished move was deleted before the serial was logged and the steps were printed.

**Fix.** It is deleted after both, and the command says what it waits for. If the log does not answer, the command still exits with 0 and lists `node
update-roster` among its steps: the group may need the moved replica for its quorum, and a move never holds before its printed steps are done.

**Test.** `unit/provision/test_addresses.py::test_move_that_is_interrupted_while_it_logs_the_revocation_can_be_repeated`, which fails without the fix.

**Cost.** None.
