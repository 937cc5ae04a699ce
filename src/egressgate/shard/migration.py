"""Opens the data directory of a version 0.1.0 replica, whose shard ran Raft.

Its log becomes this replica's own. An uncommitted tail is harmless: it holds verified deliveries. Whatever
the Raft group committed is on a majority of disks, so a replica that was verified stays verified.
"""

import contextlib
import struct

from egressgate.errors import CorruptStateError
from egressgate.shard.log_rewrite import ENTRY_FILE_NAME, INDEX_FILE_NAME
from egressgate.shard.record_log import encode_marker
from egressgate.storage.interfaces import Disk
from egressgate.storage.sealed import seal, unseal

_RAFT_MARKER = struct.Struct(">B32sQ32sQ")
# Two vote slots of storage version 2. Raft would discard acknowledged records, so version 0.1.0 must refuse
# this directory, and it does so when it reads them.
_VOTE_SLOTS = 2 * seal(b"egg-vote\x02".ljust(4092, b"\0"))


async def migrate_raft_storage(disk: Disk) -> None:
    """Each step can be repeated after a crash, and the last one marks the migration as done."""
    # The marker is outside the data directory, so it also outlives one that was emptied.
    with contextlib.suppress(CorruptStateError):
        if (marker := unseal(disk.read_marker() or b""))[0] == 1:
            _, _, log_index, log_digest, _ = _RAFT_MARKER.unpack(marker)
            disk.write_marker(encode_marker(log_index, log_digest))
    if disk.has_file(ENTRY_FILE_NAME) or not disk.has_file("raft.log"):
        return
    with contextlib.closing(disk.open_file("raft.vote")) as vote_file:
        vote_file.truncate(0)
        vote_file.append(_VOTE_SLOTS)
        await vote_file.sync()
    if disk.has_file("raft.index"):
        disk.replace_file("raft.index", INDEX_FILE_NAME)
    disk.replace_file("raft.log", ENTRY_FILE_NAME)
