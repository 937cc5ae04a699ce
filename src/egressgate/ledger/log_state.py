"""The rules that every signed log obeys: its Merkle tree, its log time, and changes of its roster.

A leaf's entry is hashed into the tree. Its payload is bound to the entry by `payload_sha256`.
"""

import functools
from collections.abc import Callable, Sequence
from hashlib import sha256
from typing import Any, ClassVar, Literal, Self

import msgspec

from egressgate.errors import FormatError, UpgradeNeededError, VerificationError
from egressgate.ledger.canonical import (
    Digest,
    Timestamp,
    compute_digest,
    create_canonical_decoder,
    decode_canonical,
    encode_canonical,
)
from egressgate.ledger.chain import RosterChain, RosterNotes, verify_chain
from egressgate.ledger.payload_file import ChunkList, PayloadFile
from egressgate.ledger.roster import Roster
from egressgate.tlog.checkpoint import Checkpoint
from egressgate.tlog.merkle import Frontier
from egressgate.tlog.note import parse_note
from egressgate.tlog.tiles import MAX_ENTRY_BYTES

ENTRY_FORMAT = 1
_RELEASE_PREFIX = b'{"type":"release",'
MAX_RUN_LENGTH = 256  # Bounds the slice that `apply_leaves` copies for each run.
# Gets a release's entry, its leaf's payload and the size that the plan fixes, and raises to reject the leaf.
VerifyRelease = Callable[[Any, bytes, int], None]


class Leaf(msgspec.Struct, frozen=True, array_like=True, gc=False):
    entry: bytes
    payload: bytes = b""


class Entry(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, tag_field="type"):
    """The fields of every entry."""

    # If false, the state never depends on the payload, so a log can be replayed without it.
    is_payload_applied: ClassVar[bool] = True

    format: Literal[1] = 1
    time: Timestamp
    payload_sha256: Digest | None = None  # None exactly when the payload is empty.

    def list_lookup_keys(self) -> tuple[str, ...]:
        """Return the keys under which a replica indexes this entry."""
        return ()

    def build_leaf(self, payload: bytes = b"") -> Leaf:
        """Return the leaf that binds `payload` to this entry."""
        entry = msgspec.structs.replace(self, payload_sha256=compute_payload_digest(payload))
        return Leaf(encode_canonical(entry), payload)


class GenesisEntry(Entry, frozen=True, kw_only=True, tag="genesis"):
    """Entry 0. In a successor log, its payload is the JSON list of the chain's earlier links."""

    roster: str


class RosterEntry(Entry, frozen=True, kw_only=True, tag="roster"):
    """A key or witness change. Unless it is an override, a handover or an override must follow it."""

    roster: str

    def list_lookup_keys(self) -> tuple[str, ...]:
        return (format_roster_key(self.roster),)


class HandoverEntry(Entry, frozen=True, kw_only=True, tag="handover"):
    """The checkpoint that ends with a roster change, signed by both the old and the new quorum."""

    checkpoint: str


class _EntryHeader(msgspec.Struct):
    format: int
    payload_sha256: str | None = None
    file: ChunkList | None = None


def format_roster_key(roster_note: str) -> str:
    return f"roster/{compute_digest(roster_note.encode())}"


def compute_payload_digest(payload: bytes) -> str | None:
    return sha256(payload).hexdigest() if payload else None


def _decode_header(data: bytes) -> _EntryHeader:
    try:
        return msgspec.json.decode(data, type=_EntryHeader)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise FormatError(f"invalid entry: {error}") from error


def is_payload_omitted(leaf: Leaf) -> bool:
    """Return whether the valid `leaf` is a release without its inline payload."""
    return not leaf.payload and leaf.entry.startswith(_RELEASE_PREFIX) and not _decode_header(leaf.entry).file


def verify_payload_digest(leaf: Leaf) -> None:
    """Check that `leaf.payload` is the one that its entry names. A release's may be empty."""
    header = _decode_header(leaf.entry)
    if is_payload_omitted(leaf):
        return
    if (None if header.file else header.payload_sha256) != compute_payload_digest(leaf.payload):
        raise VerificationError("payload-digest", "a payload does not match its entry")


@functools.cache
def _get_entry_decoder(state_type: type["LogState"]) -> Callable[[bytes], Any]:
    """The key is the class, because hashing its union of entry types costs as much as decoding an entry."""
    return create_canonical_decoder(state_type.entry_types)


def build_genesis_leaf(roster_notes: RosterNotes) -> Leaf:
    """Return entry 0 of the log that the last of `roster_notes` starts. It depends on no clock."""
    payload = encode_canonical(roster_notes[:-1]) if len(roster_notes) > 1 else b""
    return GenesisEntry(time=0, roster=roster_notes[-1]).build_leaf(payload)


class LogState(msgspec.Struct, kw_only=True):
    """The state after some prefix of a log. Subclasses add entry types and their rules.

    `apply_leaf` and `apply_run` change nothing when they raise. Encode the struct to take a snapshot.
    """

    entry_types: ClassVar[Any] = GenesisEntry | RosterEntry | HandoverEntry
    # If true, a reader stops at the owner's activation of a newer format, before any entry that may use it.
    needs_format_activation: ClassVar[bool] = False

    frontier: Frontier = msgspec.field(default_factory=Frontier)
    time: int = 0
    roster_notes: RosterNotes = ()
    outgoing_epoch: int | None = None  # The previous roster, while its handover is outstanding.

    @property
    def size(self) -> int:
        return self.frontier.size

    @property
    def chain(self) -> RosterChain:
        return verify_chain(self.roster_notes)

    def copy_state(self) -> Self:
        """Return an independent copy. Every field except `frontier` is replaced, never mutated."""
        return msgspec.structs.replace(self, frontier=self.frontier.copy())

    def list_active_rosters(self) -> list[Roster]:
        """Return each roster whose quorums must sign the checkpoint at this size, the newest last."""
        rosters = self.chain.rosters
        return [rosters[-1]] if self.outgoing_epoch is None else [rosters[self.outgoing_epoch], rosters[-1]]

    def build_checkpoint(self) -> Checkpoint:
        return Checkpoint(self.chain.roster.origin, self.size, self.frontier.compute_root())

    def verify_checkpoint(self, note_bytes: bytes) -> Checkpoint:
        """Check that `note_bytes` is a witnessed checkpoint of exactly the entries applied so far."""
        note = parse_note(note_bytes)
        for roster in self.list_active_rosters():
            checkpoint = roster.verify_checkpoint(note)
        if checkpoint != self.build_checkpoint():
            raise VerificationError(
                "checkpoint-root",
                f"the checkpoint of size {checkpoint.size} is not that of {self.size} entries",
            )
        return checkpoint

    @classmethod
    def decode_entry(cls, data: bytes) -> Entry:
        if len(data) > MAX_ENTRY_BYTES:
            raise FormatError(f"an entry has at most {MAX_ENTRY_BYTES} bytes, not {len(data)}")
        try:
            entry: Entry = _get_entry_decoder(cls)(data)
        except FormatError:
            if (entry_format := _decode_header(data).format) > ENTRY_FORMAT:
                raise UpgradeNeededError(f"upgrade needed: a log entry has format {entry_format}") from None
            raise
        return entry

    @classmethod
    def list_files(cls, leaf: Leaf) -> list[PayloadFile]:
        """Return the files beside the log that a valid `leaf` names."""
        return []

    def apply_leaf(
        self, leaf: Leaf, verify_release: VerifyRelease | None = None
    ) -> tuple[Entry, list[bytes]]:
        """Validate and append `leaf`. Return its entry and the subtree hashes that it completes."""
        entries, hashes = self.apply_run((leaf,), verify_release)
        return entries[0], hashes

    def apply_leaves(
        self, leaves: Sequence[Leaf], verify_release: VerifyRelease | None = None
    ) -> tuple[list[Entry], list[bytes]]:
        """Like `apply_leaf` for each of `leaves`. If one is invalid, those before it remain applied."""
        entries: list[Entry] = []
        hashes: list[bytes] = []
        while (start := len(entries)) < len(leaves):
            run_entries, run_hashes = self.apply_run(leaves[start : start + MAX_RUN_LENGTH], verify_release)
            entries += run_entries
            hashes += run_hashes
        return entries, hashes

    def apply_run(
        self, leaves: Sequence[Leaf], verify_release: VerifyRelease | None = None
    ) -> tuple[list[Entry], list[bytes]]:
        """Validate and append the first of `leaves`, and any next ones that are valid in one step with it.

        Return their entries and the subtree hashes that they complete. Only the first leaf can raise.
        """
        leaf = leaves[0]
        # 1. The entry is canonical and names this payload.
        try:
            entry = self.decode_entry(leaf.entry)
        except UpgradeNeededError as error:
            if self.needs_format_activation:
                detail = f"entry {self.size} has a format that the owner has not activated"
                raise VerificationError("entry-format", detail) from error
            raise
        self._verify_payload(entry, leaf.payload)

        # 2. Log time never decreases, and the genesis entry is the first and only the first.
        if entry.time < self.time:
            raise VerificationError("log-time", f"entry {self.size} is earlier than the entry before it")
        if (type(entry) is GenesisEntry) != (self.frontier.size == 0):
            raise VerificationError("genesis", f"entry {self.size} has the wrong type for its index")

        # 3. The entry obeys the rules of its type.
        entries = [entry]
        if type(entry) is GenesisEntry:
            self._apply_genesis(entry, leaf)
        elif type(entry) is RosterEntry or type(entry) is HandoverEntry:
            self._apply_roster_change(entry)
        elif self.outgoing_epoch is not None:
            raise VerificationError("handover", f"entry {self.size} precedes the handover of a roster change")
        else:
            entries = self._apply_entries(entry, leaves, verify_release)
        self.time = entry.time
        return entries, self.frontier.append_entries([leaf.entry for leaf in leaves[: len(entries)]])

    def _verify_payload(self, entry: Entry, payload: bytes) -> None:
        if entry.is_payload_applied and entry.payload_sha256 != compute_payload_digest(payload):
            raise VerificationError("payload-digest", f"the payload of entry {self.size} does not match it")

    def _apply_entries(
        self, first: Entry, leaves: Sequence[Leaf], verify_release: VerifyRelease | None
    ) -> list[Entry]:
        """Apply `first`, the entry of `leaves[0]`. A subclass may go on to entries with the same time."""
        self._apply_entry(first, leaves[0].payload)
        return [first]

    def _apply_entry(self, entry: Entry, payload: bytes) -> None:
        """Apply an entry of a type that the subclass added to `entry_types`."""
        raise NotImplementedError

    def _verify_replica_count_change(self) -> None:
        """Raise unless this log's format lets the next roster have another number of replicas."""
        raise VerificationError("roster", "the number of replicas is fixed")

    def _apply_genesis(self, entry: GenesisEntry, leaf: Leaf) -> None:
        earlier_notes: RosterNotes = decode_canonical(leaf.payload, RosterNotes) if leaf.payload else ()
        chain = verify_chain((*earlier_notes, entry.roster))
        starts_log = not earlier_notes or chain.roster.generation > chain.rosters[-2].generation
        if not starts_log or leaf != build_genesis_leaf(chain.notes):
            raise VerificationError("genesis", "entry 0 is not the genesis entry of its roster")
        self.roster_notes = chain.notes

    def _apply_roster_change(self, entry: RosterEntry | HandoverEntry) -> None:
        if entry.payload_sha256 is not None:
            raise FormatError(f"entry {self.size} must have no payload")
        if isinstance(entry, HandoverEntry):
            if self.outgoing_epoch is None:
                raise VerificationError("handover", f"entry {self.size} follows no roster change")
            self.verify_checkpoint(entry.checkpoint.encode())
            self.outgoing_epoch = None
            return
        current = self.chain.roster
        chain = verify_chain((*self.roster_notes, entry.roster))
        is_override = chain.roster.last_witnessed is not None
        if chain.roster.generation != current.generation:
            raise VerificationError("roster", "a roster of another generation starts a successor log")
        if self.outgoing_epoch is not None and not is_override:
            raise VerificationError("handover", "the previous roster change has no handover yet")
        if len(chain.roster.replicas) != len(current.replicas):
            self._verify_replica_count_change()
        self.roster_notes = chain.notes
        self.outgoing_epoch = None if is_override else current.epoch
