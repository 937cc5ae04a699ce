# An accepted proposal of 0.3.0 is `unknown` (open after a model log replica has moved)

**Found by** a model that fixed `unaccepted_proposal_shown_accepted`. An independent tester (a model) reproduced it.

**How it showed.** A vendor of 0.3.0 proposed a move, and the owner accepted it. The upgraded `fleet proposals` said `unknown`, also after another `vendor propose`.

**Cause.** No log records a site's URLs of the model log, and 0.3.0 recorded neither the vendor's first ones nor whether a proposal changed the roster.

**Fix.** A site gets all URLs under a public URL together, so a roster with the shard's shows that the site has the model log's. That case is now `accepted`.
With direct addresses, the certificates in the vendor's directory can show that the model log never moved, so that every site has its present URLs. A move that leaves a site
with the old address adds host names, a renewal keeps them, and a replacement raises the serial. A proposal with those URLs is now `accepted`, also if it changes nothing.
This was checked on a running vendor of 0.3.0. It misses a move while the registry listed no direct site, and URLs that were edited into `operator.toml` and out again.

**Still open** if a replica was moved or replaced, has another authority's certificate, or if the command runs without the vendor's files. Then two histories leave the same proposal, roster chain and layout: the owner accepted this proposal, or accepted an earlier one, after which a model log replica moved.
`accepted` for the second would let the vendor retire an address that an auditor uses, so both stay `unknown` until the site accepts another change of its roster.
So does a new proposal that changes nothing, if an earlier release created the vendor.

**Test.** `test_accepted_move_without_a_record`, whose case with direct addresses is expected to fail, and `test_only_original_certificates_show_that_the_model_log_never_moved`.

**Cost.** None.
