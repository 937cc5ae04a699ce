# An audit abandoned a witness whose first address drops packets

**Found by.** An independent tester (a model), as a lead.

**How it showed.** Over real sockets, a call that had its quorum ended without the reply of a server whose second address worked. An audit makes
that call to its witnesses. It was not reproduced with a whole audit.

**Cause.** A connection counted as lost after 0.2 s, but the next address is tried only after 0.25 s. No call waits for a lost straggler.

**Fix.** It counts as lost once the last address has had that time. In whole audits, a witness behind one or two such addresses was heard.
Behind three, it can still miss the wait for a straggler, which is a `witness-report` warning.

**Test.** `test_straggler_whose_first_address_drops_packets_is_awaited`.

**Cost.** A silent host counts as lost 0.25 s later for each further address.
