# A vendor key in a token made every service proposal invalid

**Found by** an independent tester (a model).

**How it showed.** `policy show` listed no proposal, and `fleet proposals` said `accepted`.

**Cause.** The vendor's witnesses were recognised by the name of the vendor's key. They are named after the vendor, and a linked key can have any name.

**Fix.** The name comes from the origin in the signed enrolment, which always starts with the vendor's name. Refusing such a key in `vendor init` would not have helped existing vendors.

**Test.** `tests/unit/ledger/test_service_proposal.py`, whose vendor key now has another name than its witnesses.

**Cost.** None. With such a key, a site must upgrade before it can accept a proposal.
