"""What a witness cosigns, remembers and adopts. Pure: each function maps a `LogRecord` to its successor."""

import contextlib
from collections.abc import Callable, Collection, Iterable

from msgspec.structs import replace

from egressgate.api.witness import RUN_SEPARATOR, CosignedTree, KnownCheckpoints
from egressgate.errors import VerificationError
from egressgate.ledger.chain import RosterChain
from egressgate.ledger.roster import Roster
from egressgate.tlog.checkpoint import Checkpoint, parse_checkpoint
from egressgate.tlog.keys import VerifierKey
from egressgate.tlog.merkle import EMPTY_ROOT
from egressgate.tlog.note import Note, NoteSignature, parse_note, verify_signatures
from egressgate.witness.store import Conflict, LogRecord

# Counted separately for equal and unequal sizes, so that invalid proofs cannot displace a proven fork.
MAX_CONFLICT_COUNT = 4
MAX_EARLIER_TREE_COUNT = 32


def read_checkpoint(origin: str, note: str | None) -> Checkpoint:
    """Return the checkpoint in a stored note, or the empty tree if there is none."""
    if note is None:
        return Checkpoint(origin, 0, EMPTY_ROOT)
    return parse_checkpoint(note[: note.index("\n\n") + 1].encode())


def select_valid_signatures(
    note: Note, chain: RosterChain, verified_keys: Collection[VerifierKey] = ()
) -> Note:
    """Return `note` with one valid line per key of its log. Anyone can add lines, so no other is stored.

    The caller has already verified every line by `verified_keys`.
    """
    origin = note.text.partition(b"\n")[0].decode()
    rosters = (roster for roster in chain.rosters if roster.origin == origin)
    keys = {(key.name, key.key_id): key for roster in rosters for key in roster.signer_keys}
    lines = [
        line
        for line in note.signatures
        if (key := keys.pop((line.name, line.key_id), None))
        and (key in verified_keys or _is_valid_line(note.text, line, key))
    ]
    return Note(note.text, tuple(lines))


def record_if_witnessed(record: LogRecord, note: Note, chain: RosterChain) -> LogRecord:
    """Remember `note` if it is the largest quorum-witnessed checkpoint so far."""
    key_ids = {line.key_id for line in note.signatures}
    # Most requests have no witness lines yet.
    if not any(key.key_id in key_ids for roster in chain.rosters for key in roster.list_witness_keys()):
        return record
    checkpoint = parse_checkpoint(note.text)
    if checkpoint.size <= read_checkpoint(record.origin, record.witnessed).size:
        return record
    valid_note = None
    for roster in _list_authorized_rosters(chain, record.origin, checkpoint.size):
        if roster.has_witness_quorum([key for key in roster.list_witness_keys() if key.key_id in key_ids]):
            if valid_note is None:
                valid_note = select_valid_signatures(note, chain)
                key_ids = {line.key_id for line in valid_note.signatures}
            with contextlib.suppress(VerificationError):
                roster.verify_checkpoint(valid_note)
                return replace(record, witnessed=valid_note.encode().decode())
    return record


def record_conflict(record: LogRecord, note: Note) -> LogRecord:
    """Keep `note`, whose log signatures are valid, as evidence against the cosigned checkpoint."""
    if record.cosigned is None:
        return record
    checkpoint = parse_checkpoint(note.text)
    is_same_size = checkpoint.size == read_checkpoint(record.origin, record.cosigned).size
    known = [
        read_checkpoint(record.origin, conflict.refused)
        for conflict in record.conflicts
        if conflict.is_same_size == is_same_size and not conflict.is_abandoned
    ]
    if checkpoint in known or len(known) >= MAX_CONFLICT_COUNT:
        return record
    conflict = Conflict(is_same_size, record.cosigned, note.encode().decode())
    abandoned = [each for each in record.conflicts if each.is_abandoned][:MAX_CONFLICT_COUNT]
    unresolved = [each for each in record.conflicts if not each.is_abandoned]
    return replace(record, conflicts=(*abandoned, *unresolved, conflict))


def list_cosigned_trees(record: LogRecord) -> tuple[CosignedTree, ...]:
    if record.cosigned is None:
        return ()
    return (
        *record.earlier_trees,
        CosignedTree.from_checkpoint(read_checkpoint(record.origin, record.cosigned)),
    )


def record_extension(record: LogRecord, note: Note) -> LogRecord:
    """Remember the cosigned `note`, whose tree extends that of `record`."""
    earlier_trees = list_cosigned_trees(record)[-MAX_EARLIER_TREE_COUNT:]
    return replace(record, cosigned=note.encode().decode(), earlier_trees=earlier_trees)


def has_known_quorum(record: LogRecord) -> bool:
    """Return whether the cosigned checkpoint is known to have reached its witness quorum."""
    cosigned, witnessed = record.cosigned, record.witnessed
    return bool(cosigned and witnessed and witnessed.startswith(cosigned[: cosigned.index("\n\n") + 2]))


def adopt_witnessed(record: LogRecord, create_cosignature: Callable[[bytes], NoteSignature]) -> LogRecord:
    """Move to the witnessed checkpoint without a consistency proof, unless it is the smaller tree.

    A tree that conflicts with it can get no quorum. A larger tree may extend it, and may still get one.
    """
    witnessed = read_checkpoint(record.origin, record.witnessed)
    cosigned = read_checkpoint(record.origin, record.cosigned)
    if record.witnessed is None or witnessed.size < cosigned.size or witnessed == cosigned:
        return record
    note = parse_note(record.witnessed.encode())
    if witnessed.size == cosigned.size:
        record = record_conflict(record, note)
    left_trees = (*list_cosigned_trees(record), RUN_SEPARATOR) if record.cosigned else ()
    replaced_trees = record.replaced_trees + left_trees
    return replace(
        record,
        cosigned=note.add_signatures([create_cosignature(note.text)]).encode().decode(),
        earlier_trees=(),
        replaced_trees=replaced_trees[-MAX_EARLIER_TREE_COUNT:],
        conflicts=tuple(
            replace(each, is_abandoned=True) if each.accepted == record.cosigned else each
            for each in record.conflicts
        ),
    )


def merge_peer_notes(record: LogRecord, peer_notes: Iterable[bytes], chain: RosterChain) -> LogRecord:
    """Remember the largest checkpoint on which the cosignatures in all the notes together reach a quorum.

    Only one that exceeds or contradicts the cosigned checkpoint counts, so a plain reboot verifies nothing.
    """
    own_notes = [note.encode() for note in (record.cosigned, record.witnessed) if note is not None]
    witnessed_size = read_checkpoint(record.origin, record.witnessed).size
    cosigned = read_checkpoint(record.origin, record.cosigned)
    cosigned_prefix = cosigned.encode() + b"\n"
    merged: dict[bytes, Note] = {}
    for data in dict.fromkeys((*own_notes, *peer_notes)):
        if data.startswith(cosigned_prefix):
            continue
        with contextlib.suppress(VerificationError):
            note = parse_note(data)
            if parse_checkpoint(note.text).size < max(witnessed_size + 1, cosigned.size):
                continue
            note = select_valid_signatures(note, chain)
            merged[note.text] = merged.get(note.text, note).add_signatures(note.signatures)
    for note in merged.values():
        record = record_if_witnessed(record, note, chain)
    return record


def has_unwitnessed_roster(
    reply: KnownCheckpoints, own_state: KnownCheckpoints, peer_replies: Iterable[KnownCheckpoints]
) -> bool:
    """Return whether two witnesses that follow the log lack the last roster of `reply`.

    This witness may have been restored, so it counts only with as large a tree as that of `reply`.
    """

    def read_size(each: KnownCheckpoints) -> int:
        with contextlib.suppress(VerificationError):
            return max((parse_checkpoint(parse_note(note).text).size for note in each.checkpoints), default=0)
        return 0

    states = [*peer_replies, *([own_state] if read_size(own_state) >= read_size(reply) else [])]
    return (
        sum(read_size(each) > 0 and reply.roster_notes[-1] not in each.roster_notes for each in states) >= 2
    )


def _is_valid_line(text: bytes, line: NoteSignature, key: VerifierKey) -> bool:
    try:
        return key in verify_signatures(Note(text, (line,)), [key])
    except VerificationError:
        return False


def _list_authorized_rosters(chain: RosterChain, origin: str, size: int) -> list[Roster]:
    """Return the rosters of `origin`, newest first, except those that an override ended before `size`."""
    rosters = []
    for roster in reversed(chain.rosters):
        if roster.origin == origin:
            rosters.append(roster)
            if roster.last_witnessed is not None and roster.last_witnessed.size < size:
                break
    return rosters
