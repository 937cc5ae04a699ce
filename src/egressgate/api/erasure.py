"""A shard's endpoints for erasure. They are signed like those of `api/shard.py`, and serve former sites."""

from collections.abc import Callable, Iterable
from typing import Annotated, Self

import msgspec

from egressgate.api.log import MAX_ROSTER_CHAIN_BYTES, Empty, Message
from egressgate.api.shard import MirrorRequest
from egressgate.errors import VerificationError
from egressgate.ledger.abandoned_branches import find_witnessed_checkpoint
from egressgate.ledger.canonical import Count, Timestamp
from egressgate.ledger.chain import RosterChain, RosterNotes
from egressgate.ledger.commands import Command, Erase, SetRetention
from egressgate.ledger.entries import CommandEntry
from egressgate.ledger.erasure import ErasurePolicy
from egressgate.ledger.log_state import Entry
from egressgate.ledger.period import convert_to_date
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.statement import verify_any_signer
from egressgate.tlog.checkpoint import parse_checkpoint
from egressgate.tlog.merkle import SubtreeReader, build_inclusion_proof, hash_leaf, verify_inclusion
from egressgate.tlog.note import parse_note
from egressgate.transport.rpc import Endpoint


class ErasureNotice(MirrorRequest, frozen=True, kw_only=True):
    """What a gate of 0.5.0 sent in place of an `ErasureProof`. Send journals still have records of it."""

    entry: bytes
    start_time: Timestamp


class IncludedEntry(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    index: Count
    entry: bytes
    proof: Annotated[list[bytes], msgspec.Meta(max_length=64)]


class ErasureProof(MirrorRequest, frozen=True, kw_only=True):
    """Proves one witnessed command to a shard that the site has left, and that gets no more entries."""

    checkpoint: bytes  # Of `generation`.
    # An `erase` or `set-retention`. If its time is 0, as in a successor's first entries, the last entry with
    # that time and the next one follow, which date the command.
    entries: Annotated[list[IncludedEntry], msgspec.Meta(min_length=1, max_length=3)]

    @classmethod
    def from_log(
        cls,
        roster_notes: RosterNotes,
        generation: int,
        index: int,
        checkpoint: bytes,
        read_entry: Callable[[int], bytes],
        read_subtree: SubtreeReader,
    ) -> Self:
        """Return the proof of entry `index`, which precedes the size of `checkpoint`."""
        size = parse_checkpoint(parse_note(checkpoint).text).size
        times = ((each, SiteLedger.decode_entry(read_entry(each)).time) for each in range(index, size))
        dated_index = next((each for each, time_seconds in times if time_seconds), index)
        entries = [
            IncludedEntry(each, read_entry(each), build_inclusion_proof(each, size, read_subtree))
            for each in ([index] if dated_index == index else [index, dated_index - 1, dated_index])
        ]
        return cls(roster_notes=roster_notes, generation=generation, checkpoint=checkpoint, entries=entries)

    def verify_policy(self, chain: RosterChain) -> ErasurePolicy:
        """Return what the command erases of the releases before it. `chain` has only confirmed links."""
        # 1. A witnessed tree has each entry.
        checkpoint = find_witnessed_checkpoint(chain, self.generation, parse_note(self.checkpoint))
        if checkpoint is None:
            detail = f"no confirmed roster of generation {self.generation} has witnessed the checkpoint"
            raise VerificationError("erasure", detail)
        for each in self.entries:
            verify_inclusion(each.index, checkpoint.size, hash_leaf(each.entry), each.proof, checkpoint.root)
        # 2. The first is the owner's command. Witnesses see no entry, so they have not checked that.
        entry = SiteLedger.decode_entry(self.entries[0].entry)
        owner_keys = [each.owner_key for each in chain.rosters if each.generation == self.generation]
        if not isinstance(entry, CommandEntry):
            raise VerificationError("erasure", f"entry {self.entries[0].index} is no command")
        command = verify_any_signer(entry.command, Command, owner_keys)
        if (
            not isinstance(command.action, Erase | SetRetention)
            or command.origin != checkpoint.origin
            or entry.time >= (command.expires_at or 0)
        ):
            raise VerificationError("erasure", "the entry is no valid erase or set-retention of this log")
        # 3. The site may return, so a retention rule must not stay open for ever.
        policy = ErasurePolicy().apply_command(command.action, entry.time)
        return policy.limit_retention(convert_to_date(entry.time or self._verify_start_time()))

    def _verify_start_time(self) -> int:
        """Return the generation's first time above 0. No entry's time is below that of its predecessor."""
        pair = [(each.index, SiteLedger.decode_entry(each.entry).time) for each in self.entries[1:]]
        if len(pair) != 2 or pair[0] != (pair[1][0] - 1, 0) or not pair[1][1]:
            raise VerificationError("erasure", "entries lacks the log's first entry with a time above 0")
        return pair[1][1]


def find_start_time(entries: Iterable[Entry]) -> int:
    return next((entry.time for entry in entries if entry.time), 0)


class ErasureReply(Message, frozen=True, kw_only=True):
    # An `ErasureStatement`, signed by `Mirror.key`, which replaces any earlier one. It is empty if the shard
    # mirrors the site and knows of no erasure, as after a restore. None leaves the earlier one in force.
    statement: str | None


class MirrorSizes(Message, frozen=True, kw_only=True):
    sizes: dict[Count, Count]  # By generation: the entries that a majority holds.


# Replica keys only. Idempotent, and outside any quota. A majority has stored the policy by the reply.
ADD_ERASURE_PROOF = Endpoint("/v1/add-erasure-proof", ErasureProof, Empty, MAX_ROSTER_CHAIN_BYTES)
# No shard serves it. Audits check the records that gates of 0.5.0 journalled for it.
ADD_ERASURE = Endpoint("/v1/add-erasure", ErasureNotice, Empty, MAX_ROSTER_CHAIN_BYTES)
# Replica and auditor keys. It states what has been removed so far, and waits for no removal.
READ_ERASURE = Endpoint("/v1/erasure", MirrorRequest, ErasureReply, MAX_ROSTER_CHAIN_BYTES)
# Authorised like `READ_ERASURE`. A former shard serves no head to auditors.
READ_MIRROR_SIZES = Endpoint("/v1/mirror-sizes", MirrorRequest, MirrorSizes, MAX_ROSTER_CHAIN_BYTES)
