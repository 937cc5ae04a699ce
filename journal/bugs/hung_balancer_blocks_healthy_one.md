# One hung load balancer of two blocked every release

**Found by.** An independent tester (a model).

**How it showed.** The public host name had two addresses. The balancer at the first one hung, or answered 502, and releases stayed `pending`.

**Cause.** Every connection tried the addresses in the resolver's order, and the first TCP connection won. A hung process's kernel still accepts those.

**Fix.** If a handshake has taken 1 s, the other addresses compete with it. An address becomes the last of its host if it loses that race, if an exchange on it fails or is hedged,
or if it answers 502 to 504 with a body that is not a node's. Such a reply also closes its connection. A proxy's addresses get the same treatment. A host with one address is unaffected.

**Test.** `test_call_succeeds_at_the_second_address_and_later_connections_start_there`. Its four cases failed without the fix.
The script's variant `isolated` edits nginx's upstreams, which nodes with host names no longer have, so a copy that edits their locations ran instead.

**Cost.** With several addresses, each 502 for a node that is down costs a new handshake.

**Review of a changed check.** An independent reviewer (a model) found that copy as strict as the script, since its balancer also answers 502 for every node.
