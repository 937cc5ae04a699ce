"""The copies of the log that only the owner's machine can read."""

from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, field

from egressgate.api.recovery import COMPARE_TREE, TreeQuery
from egressgate.ledger.chain import RosterChain, RosterNotes
from egressgate.ledger.commands import Withdraw
from egressgate.ledger.log_state import Entry
from egressgate.ledger.roster import TreeHead
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.session import LogSession
from egressgate.tlog.checkpoint import Checkpoint, parse_checkpoint
from egressgate.tlog.note import parse_note


@dataclass(frozen=True, slots=True)
class AuditedCopy:
    """The auditor's verified copy of one generation."""

    ledger: SiteLedger
    checkpoint: bytes  # The witnessed note of all of `entries`.
    entries: Sequence[Entry]
    compute_root: Callable[[int], bytes]  # Of the prefix of that size.

    @property
    def generation(self) -> int:
        return self.ledger.chain.roster.generation

    def compute_head(self, size: int) -> TreeHead:
        return TreeHead(size, self.compute_root(size).hex())

    def has_prefix(self, head: TreeHead) -> bool:
        return head.size <= self.ledger.size and self.compute_head(head.size) == head


@dataclass(frozen=True, slots=True)
class AuditedLog:
    roster_notes: RosterNotes = ()  # The longest chain that the auditor has seen, witnessed or not.
    copies: tuple[AuditedCopy, ...] = ()  # By increasing generation.


@dataclass(frozen=True, slots=True)
class ModelLogClaims:
    """What the model log says of the site's log. Only the vendor vouches for it."""

    # By generation, the distinct ends of the ranges that versions have used, oldest first.
    heads: dict[int, list[TreeHead]] = field(default_factory=dict)
    withdrawals: tuple[Withdraw, ...] = ()  # The registered ones that no version has read.


# Its arguments are the site's chain, and a timeout in seconds.
FetchClaims = Callable[[RosterChain, float], Awaitable[ModelLogClaims]]


@dataclass(frozen=True, slots=True, kw_only=True)
class Evidence:
    audited_copies: tuple[AuditedCopy, ...] = ()
    witness_checkpoints: tuple[bytes, ...] = ()  # Of witnesses that may refuse the gate's own requests.
    lost_chains: tuple[RosterNotes, ...] = ()  # Of the shards that neither the gate nor the archive names.
    fetch_claims: FetchClaims | None = None  # None in a deployment without a model log.


def read_checkpoint(note: bytes) -> Checkpoint:
    return parse_checkpoint(parse_note(note).text)


def read_tree_head(note: bytes) -> TreeHead:
    checkpoint = read_checkpoint(note)
    return TreeHead(checkpoint.size, checkpoint.root.hex())


async def has_gate_prefix(session: LogSession, generation: int, head: TreeHead) -> bool:
    return (await session.call_endpoint(COMPARE_TREE, TreeQuery(generation=generation, head=head))).is_prefix


async def find_lost_checkpoint(
    session: LogSession, chain: RosterChain, notes: Iterable[bytes]
) -> bytes | None:
    """Return the largest of `notes` that is of the newest generation of `chain`, and that the gate lacks."""
    for note in sorted(set(notes), key=lambda note: (read_checkpoint(note).size, note), reverse=True):
        is_newest = read_checkpoint(note).origin == chain.roster.origin
        if is_newest and not await has_gate_prefix(session, chain.roster.generation, read_tree_head(note)):
            return note
    return None
