"""Tells a waiting releaser whether payload files still advance to the followers or the shard."""

import asyncio

from egressgate.api.gate_files import FileProgress
from egressgate.gate.periods import GateLog


async def read_file_progress(log: GateLog) -> FileProgress:
    log.require_leadership()
    if (advance := log.payloads.sent_files.read_last_advance()) is None:
        return FileProgress(idle_seconds=None, sent_bytes=0, size_bytes=0)
    idle_seconds = asyncio.get_running_loop().time() - advance.time
    return FileProgress(
        idle_seconds=idle_seconds, sent_bytes=advance.sent_bytes, size_bytes=advance.size_bytes
    )
