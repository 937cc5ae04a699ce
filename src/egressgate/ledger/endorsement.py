"""The second credential for a roster link: a key that only the log's replicas hold."""

from collections.abc import Collection

from msgspec.structs import replace

from egressgate.errors import VerificationError
from egressgate.ledger.roster import Roster
from egressgate.tlog.checkpoint import parse_checkpoint
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.note import Note, verify_signatures


def list_gate_signers(note: Note, rosters: Collection[Roster]) -> list[VerifierKey]:
    """Return the replica keys and log keys of `rosters` that signed the checkpoint `note`.

    A successor's log key is its predecessor's, with the successor's origin as its name.
    """
    keys = {key for roster in rosters for key in roster.list_replica_keys()}
    try:
        origin = parse_checkpoint(note.text).origin
        keys.update(replace(roster.internal_keys[0], name=origin) for roster in rosters)
        return list(verify_signatures(note, keys))
    except VerificationError:
        return []
