"""What ingest nodes serve, and how the vendor's replicas know them."""

from typing import Annotated

import msgspec

from egressgate.api.log import Empty, Message
from egressgate.api.model_log import READ_MODEL_CHUNKS
from egressgate.api.shard import DELIVER_CHUNKS, READ_MIRROR_CHUNKS
from egressgate.ledger.canonical import Name
from egressgate.node.worker_environment import WORKER_ROLE
from egressgate.transport.rpc import Endpoint

INGEST_NODE_ROLE = "ingest-node"  # Of its certificate.
WORKER_ROLES = (WORKER_ROLE, INGEST_NODE_ROLE)  # Of the calls that either kind of worker makes.
MAX_INGEST_NODE_COUNT = 4096  # With the removed ones, whose names are not used again.
# On an ingest node's call for an operator: the serial of that client's certificate, which may be revoked.
OPERATOR_SERIAL_HEADER = "egressgate-operator-serial"
# By a replica's role: the paths under its public URL that a load balancer sends to an ingest node instead.
INGEST_PATHS = {
    "shard": (DELIVER_CHUNKS.path, READ_MIRROR_CHUNKS.path),
    "model-log": (READ_MODEL_CHUNKS.path,),
}


class RemovedIngestNodes(Message, frozen=True, kw_only=True):
    names: Annotated[frozenset[Name], msgspec.Meta(max_length=MAX_INGEST_NODE_COUNT)]


# Role operator. Each replica of a shard or of the model log stores the names for itself.
REVOKE_INGEST_NODES = Endpoint("/v1/revoke-ingest-nodes", RemovedIngestNodes, Empty)
