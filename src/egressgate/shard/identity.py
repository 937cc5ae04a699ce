"""The group identity of a shard: its name and its vendor's key."""

import functools
import itertools
from collections.abc import Iterator
from pathlib import Path

from egressgate.errors import UpgradeNeededError
from egressgate.ledger.log_state import RosterEntry
from egressgate.ledger.roster import Enrolment
from egressgate.ledger.unverified import parse_unverified_enrolment
from egressgate.node.revocations import get_revocations_file, load_revocations
from egressgate.raft.inspection import iterate_stored_records
from egressgate.shard.config import ShardConfig
from egressgate.shard.log_rewrite import ENTRY_FILE_NAME
from egressgate.shard.records import MirrorLeaves, decode_record
from egressgate.signedlog.identity import parse_genesis_enrolment
from egressgate.storage.group_identity import GroupBinding, GroupIdentity


def load_shard_binding(config: ShardConfig) -> GroupBinding:
    later_keys = load_revocations(get_revocations_file(config.tls)).list_vendor_keys(config.vendor_key)
    return create_shard_binding(config.shard, config.vendor_key, *later_keys)


def create_shard_binding(shard: str, vendor_key: str, *later_keys: str) -> GroupBinding:
    """`vendor_key` is the vendor's first. The first stored log may be enrolled under one of `later_keys`."""
    identity = _build_identity(shard, vendor_key)
    return GroupBinding(
        identity, functools.partial(_find_foreign_shard, identity, dict.fromkeys(later_keys, vendor_key))
    )


def get_shard_name(identity: GroupIdentity) -> str:
    return identity.name.partition(" of ")[0]


def _build_identity(shard: str, vendor_key: str) -> GroupIdentity:
    return GroupIdentity("shard", f"{shard} of {vendor_key}")


def _find_foreign_shard(identity: GroupIdentity, first_keys: dict[str, str], directory: Path) -> str | None:
    """The first record that names its shard decides. Release 0.2.0 wrote no such record.

    Its content is this shard's if one log was enrolled here, or if every log has moved here.
    """
    foreign_owners: dict[str, GroupIdentity] = {}  # By origin.
    for data in itertools.chain(
        iterate_stored_records(directory, ENTRY_FILE_NAME), iterate_stored_records(directory)
    ):
        try:
            record = decode_record(data)
        except UpgradeNeededError:
            return "a gate or the model log"
        if not isinstance(record, MirrorLeaves):
            continue
        if record.start == 0:
            enrolment = parse_genesis_enrolment(record.leaves[0])
            if record.shard is not None:
                owner = _build_identity(
                    record.shard, first_keys.get(enrolment.vendor_key, enrolment.vendor_key)
                )
                return None if owner == identity else str(owner)
            if (enrolled_owner := _find_enrolled_identity(enrolment)) == identity:
                return None
            if enrolled_owner is not None:
                foreign_owners[record.origin] = enrolled_owner
        if identity in map(_find_enrolled_identity, _iterate_later_enrolments(record)):
            foreign_owners.pop(record.origin, None)
    return next(map(str, foreign_owners.values()), None)


def _find_enrolled_identity(enrolment: Enrolment) -> GroupIdentity | None:
    return _build_identity(enrolment.mirror.shard, enrolment.vendor_key) if enrolment.mirror else None


def _iterate_later_enrolments(record: MirrorLeaves) -> Iterator[Enrolment]:
    for leaf in record.leaves:
        if isinstance(entry := record.ledger_type.decode_entry(leaf.entry), RosterEntry):
            yield parse_unverified_enrolment(entry.roster)
