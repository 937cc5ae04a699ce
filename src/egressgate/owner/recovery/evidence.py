"""Compares the gate's log, by digest, with the copies that only the owner's machine can read."""

import dataclasses
import logging
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence

from egressgate.api.gate import GET_POLICY
from egressgate.api.log import Empty
from egressgate.api.recovery import CHARGE_BRANCH, COMPARE_TREE, AuditedBranch, TreeQuery, TreeVerdict
from egressgate.api.witness import ROOT_PREFIX_BYTES, is_listed_head
from egressgate.errors import RefusedError
from egressgate.ledger.abandoned_branches import find_fork_epoch, map_final_heads
from egressgate.ledger.canonical import MAX_COUNT
from egressgate.ledger.chain import RosterChain, RosterNotes
from egressgate.ledger.commands import BranchCharge
from egressgate.ledger.entries import CommandEntry, ReleaseEntry
from egressgate.ledger.log_state import Entry
from egressgate.ledger.roster import UNKNOWN_ROOT, TreeHead
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.owner.session import LogSession
from egressgate.tlog.checkpoint import Checkpoint, parse_checkpoint
from egressgate.tlog.note import parse_note

logger = logging.getLogger(__name__)


@dataclasses.dataclass(frozen=True, slots=True)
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
        """A head that only witnesses have listed has no more than the first bytes of its root."""
        root_prefix = bytes.fromhex(head.root)[:ROOT_PREFIX_BYTES]
        return head.size <= self.ledger.size and self.compute_root(head.size).startswith(root_prefix)

    def list_command_entries(self) -> list[CommandEntry]:
        return [entry for entry in self.entries if isinstance(entry, CommandEntry)]


@dataclasses.dataclass(frozen=True, slots=True)
class AuditedLog:
    roster_notes: RosterNotes = ()  # The longest chain that the auditor has seen, witnessed or not.
    copies: tuple[AuditedCopy, ...] = ()  # By increasing generation.


@dataclasses.dataclass(frozen=True, slots=True)
class Evidence:
    audited_copies: tuple[AuditedCopy, ...] = ()
    witness_checkpoints: tuple[bytes, ...] = ()  # Of witnesses that may refuse the gate's own requests.
    # Given the rosters and the last witnessed checkpoint of a halted log, returns what versions used of it.
    list_merged_charges: Callable[[RosterChain, TreeHead], Awaitable[list[BranchCharge]]] | None = None


@dataclasses.dataclass(frozen=True, slots=True)
class LostCopy:
    """An audited copy with entries that the gate lacks."""

    copy: AuditedCopy
    charge: BranchCharge | None  # For the releases that neither the forfeit nor another charge covers.


def read_checkpoint(note: bytes) -> Checkpoint:
    return parse_checkpoint(parse_note(note).text)


async def compare_tree(
    session: LogSession,
    generation: int,
    head: TreeHead,
    *,
    asks_witnesses: bool = False,
    skips_lost_witnesses: bool = False,
    asks_branch_rho: bool = False,
) -> TreeVerdict:
    query = TreeQuery(
        generation=generation,
        head=head,
        asks_witnesses=asks_witnesses,
        skips_lost_witnesses=skips_lost_witnesses,
        asks_branch_rho=asks_branch_rho,
    )
    return await session.call_endpoint(COMPARE_TREE, query)


async def find_lost_checkpoint(
    session: LogSession, chain: RosterChain, notes: Iterable[bytes]
) -> bytes | None:
    """Return the largest of `notes` that is of the newest generation of `chain`, and that the gate lacks."""
    for note in sorted(set(notes), key=lambda note: (read_checkpoint(note).size, note), reverse=True):
        checkpoint = read_checkpoint(note)
        head = TreeHead(checkpoint.size, checkpoint.root.hex())
        is_newest = checkpoint.origin == chain.roster.origin
        if is_newest and not (await compare_tree(session, chain.roster.generation, head)).is_prefix:
            return note
    return None


def list_known_checkpoints(session: LogSession, generation: int, evidence: Evidence) -> list[bytes]:
    """Return the checkpoints of `evidence`, and that of the archive's last acknowledged command."""
    proofs = [copy.acknowledgement for copy in session.archive.list_commands(generation)]
    return [
        *[proof.checkpoint for proof in proofs if proof is not None][-1:],
        *(copy.checkpoint for copy in evidence.audited_copies),
        *evidence.witness_checkpoints,
    ]


async def describe_uncounted_copy(session: LogSession, chain: RosterChain, evidence: Evidence) -> str | None:
    """Return why the recovered log, whose rosters are `chain`, omits a generation of another branch."""
    if not evidence.audited_copies:
        return None
    copy = evidence.audited_copies[-1]
    if copy.generation > chain.roster.generation:
        return (
            f"the auditor's state has generation {copy.generation}, which follows other rosters or a lost "
            "owner key. Restore the owner's archive and keys from that time, or move the auditor's "
            "state_directory away. The budget then omits that generation's releases"
        )
    if await find_lost_checkpoint(session, chain, [copy.checkpoint]):
        return f"the auditor's state has another generation {copy.generation}, which the next run counts"
    return None


def archive_audited_rosters(session: LogSession, selected_notes: RosterNotes, evidence: Evidence) -> bool:
    """Extend the archive, and return True, if only the auditor has rosters after `selected_notes`."""
    archived = session.archive.find_chain()
    if archived is None or not evidence.audited_copies:
        return False
    audited = evidence.audited_copies[-1].ledger.chain
    if any(find_fork_epoch(audited.notes, notes) is not None for notes in (selected_notes, archived.notes)):
        return False
    known_count = max(len(archived.notes), len(selected_notes))
    for roster in reversed(audited.rosters[known_count:]):
        # A rotation to an owner key that was lost with the archive would leave nobody to sign the successor.
        is_same_key = roster.owner_key == audited.rosters[known_count - 1].owner_key
        if is_same_key or session.signer.find_key(roster.owner_key) is not None:
            session.archive.extend_chain(audited.notes[: roster.epoch + 1])
            return True
    return False


async def list_lost_copies(
    session: LogSession,
    evidence: Evidence,
    charges: Sequence[BranchCharge],
    final_heads: Mapping[int, TreeHead],
    *,
    skips_lost_witnesses: bool,
) -> list[LostCopy]:
    """Compare the audited copy of each generation in `final_heads` with the gate's, and with `charges`."""
    lost_copies = []
    for copy in evidence.audited_copies:
        head = copy.compute_head(copy.ledger.size)
        if (
            copy.generation not in final_heads
            or (await compare_tree(session, copy.generation, head)).is_prefix
        ):
            continue
        verdict = await compare_tree(
            session, copy.generation, head, asks_witnesses=True, skips_lost_witnesses=skips_lost_witnesses
        )
        shared_size = await _find_shared_size(session, copy)
        heads = [each.head for each in charges if each.generation == copy.generation]
        # The forfeit covers one continuation of the log: that which leads to the final head.
        final_head = final_heads[copy.generation]
        # A gate that has a longer final head, but not `head`, proves a fork even if no witness does.
        is_contradicted = verdict.is_contradicted or (
            final_head.size > head.size
            and (await compare_tree(session, copy.generation, final_head)).is_prefix
        )
        is_continuation = not is_contradicted and all(
            copy.has_prefix(each)
            or each.root == UNKNOWN_ROOT
            or (each.size > head.size and (each == final_head or is_listed_head(each)))
            for each in (*heads, final_head)
        )
        start = max([shared_size, *(each.size for each in heads if copy.has_prefix(each))])
        rho = min(sum(each.rho for each in copy.entries[start:] if isinstance(each, ReleaseEntry)), MAX_COUNT)
        is_counted = is_continuation or verdict.is_on_shard_branch or not rho
        charge = None if is_counted else BranchCharge(generation=copy.generation, head=head, rho=rho)
        lost_copies.append(LostCopy(copy, charge))
    return lost_copies


async def charge_ended_copies(session: LogSession, evidence: Evidence, *, skips_lost_witnesses: bool) -> None:
    """Add the audited releases that an earlier successor has omitted to the lifetime spend."""
    ledger = (await session.call_endpoint(GET_POLICY, Empty())).ledger
    if not ledger.branch_charges or ledger.is_closed:  # A successor of 0.4.0 lists no charges.
        return
    for lost in await list_lost_copies(
        session,
        evidence,
        ledger.branch_charges,
        map_final_heads(ledger.chain),
        skips_lost_witnesses=skips_lost_witnesses,
    ):
        if lost.charge is not None:
            branch = AuditedBranch(checkpoint=lost.copy.checkpoint, rho=lost.charge.rho)
            try:
                await session.call_endpoint(CHARGE_BRANCH, branch)
            except RefusedError as error:  # A lost roster's keys have signed it.
                logger.warning(
                    "the lifetime spend omits rho %d of generation %d, which only the auditor's state has; "
                    "set any lifetime cap again: %s",
                    branch.rho,
                    lost.copy.generation,
                    error,
                )


async def _find_shared_size(session: LogSession, copy: AuditedCopy) -> int:
    """Bisect for the longest prefix of `copy` that the gate has. It lacks the whole."""
    low, high = 0, copy.ledger.size
    while high - low > 1:
        size = (low + high) // 2
        is_shared = (await compare_tree(session, copy.generation, copy.compute_head(size))).is_prefix
        low, high = (size, high) if is_shared else (low, size)
    return low
