"""The owner's side of the gate protocol."""

import asyncio
import contextlib
import dataclasses
import logging
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import TypeVar

import msgspec

from egressgate.api import gate
from egressgate.api.awaited_servers import call_log_endpoint
from egressgate.api.commands import GET_TIME, READ_COMMAND, CommandQuery
from egressgate.api.log import CHANGE_ROSTER, Acknowledgement, Empty, RosterChange
from egressgate.api.vendor import READ_ROSTER_ENTRIES
from egressgate.errors import (
    AuthorizationError,
    InputError,
    RefusedError,
    UnavailableError,
    VerificationError,
)
from egressgate.ledger.abandoned_branches import find_fork_epoch
from egressgate.ledger.canonical import compute_digest
from egressgate.ledger.commands import Action, Close, Command, Pause, PlanProposal, Resume
from egressgate.ledger.period import SECONDS_PER_DAY
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.ledger.statement import parse_statement, select_signature
from egressgate.ledger.vendor_trust import list_vendor_keys
from egressgate.owner.acknowledgement import verify_acknowledgement
from egressgate.owner.archive import Archive, CommandCopy
from egressgate.owner.roster_entries import store_roster_entries
from egressgate.owner.signer import Signer
from egressgate.privacy.plan import Plan, decode_plan
from egressgate.transport.group_client import GroupClient
from egressgate.transport.rpc import Endpoint, Message, Reply

logger = logging.getLogger(__name__)

_Result = TypeVar("_Result")

COMMAND_VALIDITY_DAYS = 14  # The time for obtaining a detached signature.


@dataclass(frozen=True, slots=True)
class LogSession:
    """The calls of one owner's operation on a signed log. They share `deadline`, which is in loop time."""

    client: GroupClient
    signer: Signer
    archive: Archive
    deadline: float

    async def call_endpoint(self, endpoint: Endpoint[Message, Reply], message: Message) -> Reply:
        timeout_seconds = max(0.0, self.deadline - asyncio.get_running_loop().time())
        return await call_log_endpoint(self.client, endpoint, message, timeout_seconds)

    def limit_time(self, timeout_seconds: float) -> "LogSession":
        """Return a session that takes at most `timeout_seconds`, and at most half of this one's time."""
        now = asyncio.get_running_loop().time()
        return dataclasses.replace(self, deadline=now + min(timeout_seconds, (self.deadline - now) / 2))

    async def submit_roster(self, roster_note: str) -> Acknowledgement:
        """Log the next link of the chain, and return once the old and the new quorum have signed it."""
        acknowledgement = await self.call_endpoint(CHANGE_ROSTER, RosterChange(roster=roster_note))
        verify_acknowledgement(acknowledgement, self.archive, roster_note)
        if self.archive.read_chain().enrolment.is_model_log:
            store_roster_entries(self.archive, await self.call_endpoint(READ_ROSTER_ENTRIES, Empty()))
        return acknowledgement


async def fetch_policy(session: LogSession) -> gate.PolicyReply:
    reply = await session.call_endpoint(gate.GET_POLICY, Empty())
    archived_chain = session.archive.find_chain()
    if archived_chain and (epoch := find_fork_epoch(archived_chain.notes, reply.ledger.roster_notes)):
        raise UnavailableError(
            f"the gate and the owner's archive have different rosters of epoch {epoch}, so one of them was "
            "restored from a backup; run `egressgate gate recover`"
        )
    session.archive.extend_chain(reply.ledger.roster_notes, _count_witnessed_links(reply))
    if reply.ledger.is_closed:
        session.archive.confirm_closure(reply.ledger.chain.roster.generation)
    return reply


def _count_witnessed_links(reply: gate.PolicyReply) -> int:
    """Omit a last link that awaits its handover, or an override that no checkpoint has followed."""
    ledger, named_head = reply.ledger, reply.ledger.chain.roster.last_witnessed
    awaits_checkpoint = named_head is not None and reply.last_witnessed in (None, named_head)
    return len(ledger.roster_notes) - (ledger.outgoing_epoch is not None or awaits_checkpoint)


async def fetch_current_ledger(session: LogSession) -> SiteLedger:
    """Return the gate's state, if a command can be built on it."""
    archived_chain = session.archive.find_chain()
    reply = await fetch_policy(session)
    if reply.halt_reason is not None:
        raise UnavailableError(f"the gate is halted: {reply.halt_reason}; run `egressgate gate recover`")
    ledger = reply.ledger
    if ledger.budget is None:
        raise UnavailableError("the gate has not yet logged the budget that the owner signed when it joined")
    if (sequence := await find_lost_sequence(session, ledger)) is not None:
        raise VerificationError(
            "rollback",
            f"the gate lacks command {sequence}, which it acknowledged earlier; "
            "run `egressgate gate recover`",
        )
    if archived_chain is not None and len(archived_chain.notes) > len(ledger.roster_notes):
        raise UnavailableError(
            f"the gate lacks roster {len(ledger.roster_notes)}, which it had committed; "
            "run `egressgate gate recover`"
        )
    return ledger


async def find_lost_sequence(session: LogSession, ledger: SiteLedger) -> int | None:
    """Return the sequence number from which `ledger` lacks acknowledged commands of the archive."""
    if (sequence := await find_diverged_sequence(session, ledger)) is not None:
        return sequence
    return ledger.next_sequence if session.archive.list_lost_command_files(ledger) else None


async def find_diverged_sequence(session: LogSession, ledger: SiteLedger) -> int | None:
    """Return the first sequence number that `ledger` may have used for another command than the archive's.

    A restored gate can hold an unwitnessed command whose number an acknowledged one has reused.
    """
    generation, sequence = ledger.chain.roster.generation, None
    for copy in reversed(session.archive.list_commands(generation)):
        if copy.command.sequence >= ledger.next_sequence:
            continue
        if (proof := copy.acknowledgement) is not None:
            logged = await session.call_endpoint(READ_COMMAND, CommandQuery(sequence=copy.command.sequence))
            if logged.command == copy.note:
                break
        if proof is not None or (sequence is not None and copy.log_time):
            sequence = copy.command.sequence
    return sequence


async def submit_action(
    session: LogSession, ledger: SiteLedger, action: Action, payload: bytes = b""
) -> Acknowledgement:
    """Sign `action` as the command that follows `ledger`, and return the verified proof that it is logged."""
    note = await _sign_action(session, ledger, action)
    return await submit_note(session, ledger.chain.roster.generation, note, payload, ledger.time)


async def submit_action_pair(
    session: LogSession, ledger: SiteLedger, first: Action, second: Action
) -> Acknowledgement:
    """Log both actions or neither, and return the proof of `second`."""
    generation, first_note = ledger.chain.roster.generation, await _sign_action(session, ledger, first)
    next_ledger = advance_sequence(ledger, parse_statement(first_note, Command).body)
    second_note = await _sign_action(session, next_ledger, second)
    with _keep_copy(session, generation, CommandCopy(note=second_note, payload=b"", log_time=ledger.time)):
        await submit_note(session, generation, first_note, b"", ledger.time, second_note)
    return await submit_note(session, generation, second_note, b"", ledger.time)


async def _sign_action(session: LogSession, ledger: SiteLedger, action: Action) -> str:
    if session.archive.list_lost_closure_files(ledger) and not isinstance(action, Close):
        raise RefusedError(
            "the owner closed this site, but the gate has lost that command; "
            "run `egressgate gate recover`, and then `egressgate site close` again"
        )
    command = await _build_command(session, ledger, action)
    if isinstance(action, Pause):
        session.signer.remove_resume_signatures()
    (note,) = session.signer.sign_statements([command], ledger.chain.roster.owner_key)
    return note


async def require_signatures(session: LogSession, ledger: SiteLedger, actions: Sequence[Action]) -> None:
    """With an offline key, raise unless each of `actions`, as the commands after `ledger`, is signed."""
    if session.signer.find_key(owner_key := ledger.chain.roster.owner_key) is not None:
        return
    commands = []
    for action in actions:
        commands.append(await _build_command(session, ledger, action))
        ledger = advance_sequence(ledger, commands[-1])
    session.signer.sign_statements(commands, owner_key)


def advance_sequence(ledger: SiteLedger, command: Command) -> SiteLedger:
    """Return a state on which to build the command after `command`, whose action is not applied."""
    return msgspec.structs.replace(
        ledger, next_sequence=command.sequence + 1, command_sha256=command.compute_chain_digest()
    )


async def _build_command(session: LogSession, ledger: SiteLedger, action: Action) -> Command:
    if ledger.command_sha256 is None:  # The log's format has no expiry.
        return ledger.build_command(action)
    # The gate enforces the expiry, so the owner's clock is irrelevant. It is a midnight, so that a repeat
    # after a timeout is the same statement.
    time_seconds = (await session.call_endpoint(GET_TIME, Empty())).time
    expires_at = (time_seconds // SECONDS_PER_DAY + COMMAND_VALIDITY_DAYS + 1) * SECONDS_PER_DAY
    return session.signer.select_command(ledger.build_command(action, expires_at), time_seconds)


@contextlib.contextmanager
def _keep_copy(session: LogSession, generation: int, copy: CommandCopy) -> Iterator[None]:
    """Store `copy` unless the block is refused. The gate may log the command even if no reply arrives."""
    replaced_copy = session.archive.find_command(generation, copy)
    candidates = replaced_copy.list_candidates() if replaced_copy else []
    alternatives = tuple(each for each in candidates if each.command.action != copy.command.action)
    session.archive.store_command(generation, msgspec.structs.replace(copy, alternatives=alternatives))
    try:
        yield
    except AuthorizationError:
        raise  # An attempt before a revocation may have been logged.
    except (RefusedError, InputError):
        if replaced_copy is None or (replaced_copy.note == copy.note and not alternatives):
            session.archive.remove_command(generation, copy)
        else:  # It timed out, and may be the command that took the sequence number.
            session.archive.store_command(generation, replaced_copy)
        raise


async def submit_note(
    session: LogSession,
    generation: int,
    note: str,
    payload: bytes = b"",
    log_time: int = 0,
    next_note: str | None = None,
) -> Acknowledgement:
    """Submit a signed command, and return the verified proof that it is logged."""
    stop_id = session.archive.read_stop_id()
    with _keep_copy(session, generation, copy := CommandCopy(note=note, payload=payload, log_time=log_time)):
        request = gate.CommandRequest(command=note, payload=payload, next_command=next_note or msgspec.UNSET)
        acknowledgement = await session.call_endpoint(gate.SUBMIT_COMMAND, request)
    verify_acknowledgement(acknowledgement, session.archive, note)
    copy = msgspec.structs.replace(copy, acknowledgement=acknowledgement)
    session.archive.store_command(generation, copy)
    # A stop takes no lock, so one may have followed the resume before this reply arrived.
    is_stop_ended = isinstance(copy.command.action, Resume) and session.archive.read_stop_id() == stop_id
    if is_stop_ended or isinstance(copy.command.action, Pause | Close):
        session.archive.remove_stop()
    return acknowledgement


async def fetch_proposal(session: LogSession) -> Plan | None:
    """Return the vendor's newest proposed plan, if the vendor key that the site trusts signed it."""
    await fetch_policy(session)  # A restored archive may lack the acceptance of a key.
    reply = await session.call_endpoint(gate.GET_PROPOSAL, Empty())
    if reply.proposal is None or reply.plan is None:
        return None
    vendor_key = list_vendor_keys(session.archive.read_chain())[-1]
    if select_signature(reply.proposal, vendor_key) is None:  # A restored gate may trust a former key.
        return None
    proposal = parse_statement(reply.proposal, PlanProposal).verify_signer(vendor_key)
    if proposal.plan_sha256 != compute_digest(reply.plan):
        raise VerificationError("plan-proposal", "the plan is not the one that the vendor signed")
    return decode_plan(reply.plan)
