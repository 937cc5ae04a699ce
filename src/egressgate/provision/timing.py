"""The timing constants of the load balancers' configurations."""

# HAProxy checks each ingest node this often. nginx gives a connection, and a failed node, twice that.
INGEST_CHECK_SECONDS = 1.0
