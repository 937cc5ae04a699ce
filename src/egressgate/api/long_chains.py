"""The endpoints for a site's roster chain of more than `MAX_SHORT_EPOCH_COUNT` links."""

from egressgate.api.log import CHANGE_ROSTER, Acknowledgement, Empty, RosterChange
from egressgate.transport.interfaces import Request
from egressgate.transport.rpc import Endpoint

MAX_SHORT_EPOCH_COUNT = 256
LONG_CHAIN_FEATURE = "long-roster-chain"

# Open, on each witness, shard replica and model log replica. Only owners of 0.4.0 call it.
PROBE_LONG_CHAINS = Endpoint("/v1/long-chains", Empty, Empty)
# Role owner, on a gate. Like `CHANGE_ROSTER`, which refuses a link beyond `MAX_SHORT_EPOCH_COUNT`.
EXTEND_LONG_CHAIN = Endpoint(
    "/v1/extend-long-chain", RosterChange, Acknowledgement, CHANGE_ROSTER.max_request_bytes
)


async def confirm_long_chains(_message: Empty, _request: Request) -> Empty:
    return Empty()
