"""The group identity of a shard: its name and its vendor's key."""

import functools
import itertools
from pathlib import Path

from egressgate.errors import UpgradeNeededError
from egressgate.raft.inspection import iterate_stored_records
from egressgate.shard.record_log import ENTRY_FILE_NAME
from egressgate.shard.records import MirrorLeaves, decode_record
from egressgate.signedlog.identity import parse_genesis_enrolment
from egressgate.storage.group_identity import GroupBinding, GroupIdentity


def create_shard_binding(shard: str, vendor_key: str) -> GroupBinding:
    identity = _build_identity(shard, vendor_key)
    return GroupBinding(identity, functools.partial(_find_foreign_shard, identity))


def _build_identity(shard: str, vendor_key: str) -> GroupIdentity:
    return GroupIdentity("shard", f"{shard} of {vendor_key}")


def _find_foreign_shard(identity: GroupIdentity, directory: Path) -> str | None:
    """The content is foreign if it mirrors sites, and none of them was enrolled on this shard."""
    owner = None
    for data in itertools.chain(
        iterate_stored_records(directory, ENTRY_FILE_NAME), iterate_stored_records(directory)
    ):
        try:
            record = decode_record(data)
        except UpgradeNeededError:
            return "a gate or the model log"
        if isinstance(record, MirrorLeaves) and record.start == 0:
            enrolment = parse_genesis_enrolment(record.leaves[0])
            if enrolment.mirror is not None:
                owner = _build_identity(enrolment.mirror.shard, enrolment.vendor_key)
            if owner == identity:
                return None
    return None if owner is None else str(owner)
