# `node move` advised forwarding an address to itself

**Found by.** An independent tester (a model).

**How it showed.** A vendor's node moved to another machine with the same address, and the steps said to forward the old one.

**Cause.** The result listed the sites that reach the node directly, whatever the new address was.

**Fix.** It lists them only if the address has changed.

**Test.** `unit/provision/test_addresses.py`: `test_move_to_the_same_address_advises_no_forwarding`. It failed without the fix.

**Cost.** None.
