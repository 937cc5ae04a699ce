"""An aggregator shard: the vendor's replicated mirrors of site logs."""
