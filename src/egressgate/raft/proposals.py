"""How the state machines of a signed log and of a shard use their Raft node."""

import asyncio

import msgspec

from egressgate.errors import CorruptStateError, UnavailableError
from egressgate.raft.node import RaftNode


async def propose_record(node: RaftNode, record: msgspec.Struct) -> None:
    """Return once `record` is committed and applied. Raise if it was rejected."""
    if (rejection := await node.propose(msgspec.msgpack.encode(record))) is not None:
        raise UnavailableError(f"the replicas rejected a record: {rejection}")


def schedule_rebuild(node: RaftNode, detail: str) -> CorruptStateError:
    """Schedule a rebuild of the derived state from the Raft log, and return the error to raise."""
    asyncio.get_running_loop().call_soon(node.rebuild_derived_state)
    return CorruptStateError(detail)
