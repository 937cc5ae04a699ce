"""The group identity of a signed log: the origin of its first generation."""

import functools
from pathlib import Path

import msgspec

from egressgate.errors import UpgradeNeededError
from egressgate.ledger.chain import verify_chain
from egressgate.ledger.log_state import GenesisEntry, Leaf
from egressgate.ledger.roster import Enrolment
from egressgate.ledger.unverified import parse_unverified_enrolment
from egressgate.raft.inspection import discard_anonymous_log, iterate_stored_records
from egressgate.signedlog.config import SignedLogConfig
from egressgate.signedlog.records import AppendLeaves, StoreCheckpoint, decode_record
from egressgate.signedlog.replica import load_settings
from egressgate.storage.group_identity import GroupBinding, GroupIdentity


def create_log_binding(role: str, config: SignedLogConfig) -> GroupBinding:
    origin = verify_chain(load_settings(config).bootstrap.roster_notes).enrolment.origin
    return GroupBinding(GroupIdentity(role, origin), functools.partial(_find_foreign_log, origin))


def parse_genesis_enrolment(genesis: Leaf) -> Enrolment:
    return parse_unverified_enrolment(msgspec.json.decode(genesis.entry, type=GenesisEntry).roster)


def _find_foreign_log(origin: str, directory: Path) -> str | None:
    """The first record is the genesis entry. If that is damaged, a checkpoint also names the log."""
    for data in iterate_stored_records(directory):
        try:
            record = decode_record(data)
        except UpgradeNeededError:
            return "a shard"
        if isinstance(record, AppendLeaves) and record.start == 0:
            stored_origin = parse_genesis_enrolment(record.leaves[0]).origin
        elif isinstance(record, StoreCheckpoint):
            stored_origin = record.note.partition(b"\n")[0].decode().removesuffix(f"/{record.generation}")
        else:
            continue
        return None if stored_origin == origin else f"the log {stored_origin}"
    discard_anonymous_log(directory)
    return None
