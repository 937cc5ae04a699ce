# With an IP address as the public URL, no upload reached an ingest node

**Found by.** An independent tester (a model).

**How it showed.** After `vendor add-ingest`, nginx answered every upload with 502, and HAProxy bypassed the ingest nodes.

**Cause.** The balancers verified the public URL's host in the nodes' certificates, and both ignore IP addresses there.

**Fix.** For such a URL they verify the name `balancer`, which the ingest nodes' certificates then have too.

**Test.** `tests/faults/test_store_history.py`.

**Cost.** None known; not measured.
